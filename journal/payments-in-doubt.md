# The gateway stops and lists what a deep reorg leaves in doubt

## The problem

A reorg that is deeper than a lane waits is outside the fault model, but the gateway tried to work out every end after one. It gave each transfer that a repair had let stand to the first like payment,
compared two ledgers' clocks to tell whose burn it was, looked back 400 blocks for erased instant payments, and took back `succeeded` to make those again.
Each fix left a remainder: [scribe-1](bugs/scribe-1.md), [assessor-3](bugs/assessor-3.md), [proctor-1](bugs/proctor-1.md) and [steward-5](bugs/steward-5.md). An audit found that a payment could stay `succeeded` and unpaid,
name a dropped transaction, or change its end. The cause was the same each time. Nothing recorded which blocks an end rested on, and no ledger records whose a delivery was.

## The design

- **A checkpoint records the fact.** Every two seconds the leader checks that the new ends were seen on the present branches, and stores the number of the last event with each ledger's newest block that is final in any lane.
  An ordinary reorg cannot drop such a block. After a deeper one, the newest checkpoint that stands says exactly which events to compare with the ledgers. Nothing bounds how far back that is.
- **Pruning counts from the last check,** so a gateway that was down for longer than its retention does not delete the evidence as it starts. A payment in doubt is never pruned.
- **One state for every doubt.** The payment stays in a batch with the reason `in_doubt`. It cannot be cancelled, failed or sent, and only `trestle gateway settle` changes it.
- **An end stays.** An erased payment is made good by a new one, whose key follows from the old one's ID. A second decision, even after a loss of data, is then a repeat.

## What else was considered

| Option | Why not |
| --- | --- |
| Stop the whole gateway until a person has acted | Payments after the fork are not in doubt, and the bridge's own pause already stops what crosses it |
| Walk the events back to the first whose blocks stand, with no checkpoints | A slow visit can store an older view after a newer one, so the walk could stop early. It needed a margin of time, which is another guess |
| Take each ledger's head as the checkpoint | Every ordinary reorg would have all ends of its blocks read again: 216,000 payments for six blocks of Ashgrove at 3,000 a second |
| Let a logged end outrank a found tag | It helps only if a gateway ran between the reorg and the loss. In steward-5 none did, so no ledger has the first end, and only the company does |
| Settle by itself a payment that the ledgers show again with the same end | It is true, but it is a second path for a case that comes once in years. The list shows it, and a column of `succeeded` settles them all |
| Keep the doubts in the queue, as deferred payments | Every path that cancels, expires or retries a queued payment would have needed an exception |

## What went wrong

The first version passed its own tests. The gateway's simulation was then run with a stricter judge: after too deep a reorg no end may change, and every payment must end truly or be in doubt.
Among 32 such runs it found [doubt-1](bugs/doubt-1.md), [doubt-2](bugs/doubt-2.md), [doubt-3](bugs/doubt-3.md) and [doubt-4](bugs/doubt-4.md). All but doubt-3 were older than this design.

On the real programs, a reorg erased 1,001 instant payments that had succeeded. The list took 0.2 s and had them all. Settling them as unpaid took 16 s with a commit for each new payment, and 0.3 s with one for each batch. Each recipient got its money once.

## The older scripts

The scripts of gate-2 to gate-10, guard-1 to guard-4, ops-1 to ops-3, ops-5 and record-3 exit 0 as they are. Three stop in their own set-up, and need a copy:

| Script | Why | The adapted copy |
| --- | --- | --- |
| ops-4 | It waits for a payment while the gateway rightly asks for a recovery | runs `gateway recover` and repeats the request. It exits 0 |
| gate-11 | It waits for a 404 after the retention, which has become a 410 | waits for that, and repeats the reference under a new key. It exits 0 |
| gate-1 | An instant payment no longer takes a `ledger_reference` | is in [one-payer.md](one-payer.md) |

## What it costs

A person must settle what the gateway used to void by itself, even where one payment alone is like a delivery. After a repair, the treasury's transfers wait until the repair is final, since a batch from before that could not be told from a dropped one.
Without a reorg the check costs one small commit every two seconds, and reads the events once more. The blocks' hashes are mostly in the leader's memory.

## What it does not cover

An end that is older than the retention has been pruned, so the list can only give the time before which it cannot tell. [doubt-4](bugs/doubt-4.md) says how a failure is compared that has no block on record.
An order that is delivered only after it has failed on the new branch is not listed ([gatewaysim-9](bugs/gatewaysim-9.md)).
An upgrade compares the ends of the last 100,000 commits, and takes earlier ones to stand.
