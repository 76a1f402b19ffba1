# How the gateway notices that its database has lost data

## The problem

A restart under Patroni [stopped the gateway for a recovery](bugs/field-3.md), though nothing was lost. That was the sixth bug in 300 lines that guessed from PostgreSQL's timeline, the names and slots of standbys,
and a roll of replicas ([ops-4c](bugs/ops-4c.md), [world-5](bugs/world-5.md), [depot-5](bugs/depot-5.md), [ledge-3](bugs/ledge-3.md), [warden-3](bugs/warden-3.md)).
Those facts do not decide the question. A restart can change the timeline, and a restored snapshot keeps it.

## The rule

The database has lost data if it lacks something that a witness outside it knows was there. The witnesses are the ledgers, as before, and the running replicas.

Each commit writes its version under its process's name in the state. A process remembers the version of its last confirmed commit, and compares the two in every transaction.
A confirmation covers every earlier commit of any replica, and an idle replica commits once a second, so any replica that survives notices a loss of over a second.
The old test compared the remembered version with the state's own, and missed a loss once other replicas had written past it. That gap is what the roll and its skipped versions were for.

A commit that is visible but not replicated was never confirmed, so its loss raises no alarm. It was never acknowledged either: every answer, a repeat's too, waits for a later record to reach the standby.

## Options

| Option | Why not |
| --- | --- |
| Keep timelines, and clear a server that was the primary before | Nothing in SQL names a data directory. An unlogged table would, but a start as a standby empties it |
| Ask whether the old timeline ended in a clean shutdown | It needs `pg_walinspect`, and a lone server that crashes has lost nothing either |
| Acknowledge nothing while a connected standby is not synchronous | A streaming backup looks like one, so it is a guess from names again. It also stops a setup that the runbook allowed |
| Alarm when the timeline rises and a replica does not answer | It needs the roll, and to know whether commits were replicated. The loss of a primary together with a replica must need no person |
| Receipts in a table of their own | A long backup keeps every old version of a row whose key stays, and each transaction would walk through them |

## What it gives up

If a standby that was behind is promoted, **and** every replica that committed after its last record stops too, **and** no batch has run since, the gateway now goes on. Before, it asked for a recovery.
That normally concerns the last three seconds of acceptances. No end that was shown can be among them, and their IDs get `payment_unknown`. It is the same [limit](bugs/ops-4b.md) as a restored snapshot, and strict synchronous mode excludes it.
The test that expected the alarm, `TestAPromotedStandbyThatWasNotSynchronousIsNoticed`, is deleted.

Until a replica that knows better has reconnected, another may accept payments on the old database. Those are stored, and the recovery keeps them.

## What it gains

Three files are gone, and with them two kinds of 503, the wait of about 10 s for a new replica, and the advice on slots and names. The promotion of the wrong one of several synchronous standbys is now noticed too.

On three real Patroni members in strict mode, a streaming backup, a switchover, the death of the leader and a crash raised no alarm, and all 91 acknowledged payments were kept.
The first payment came 1.1, 1.8 and 2.6 s after each new primary.
