# An alarm of damage needs proof

The gateway compares its rows wherever one names another, at over twenty places. In 0.4.0 the first mismatch that any of them saw stopped every replica for good, and told the operator to restore a backup.
A restore loses acknowledged payments, so each mistake in a comparison was a way to lose data. Four were found in one review: [brink-1](bugs/brink-1.md), [brink-3](bugs/brink-3.md), [wrench-1](bugs/wrench-1.md) and [wrench-5](bugs/wrench-5.md).

## What stops the gateway

| Option | Result |
| --- | --- |
| Correct each comparison | Needed, and done. It does nothing for the next mistake |
| Have each place read again | The same code at every place, which a new one can forget |
| Stop only if a check of the whole database fails | That takes minutes on a large one, and damage that the check misses would never stop it |
| **Repeat the transaction, without its commit** | Chosen. `transact` does it for every reader, and a race must happen twice in a row to pass for damage |

The call fails even if the second run passes, because its caller may have collected results from both. A client repeats a 503.

Reads, acceptances and merges each have one snapshot. A write under a route's lock does not: its snapshot would be older than the lock that it waited for, so under load most writes would fail.
It compares only rows that the lock guards, and arrivals, which are only ever added and which it reads after their announcements.

## What starts it again

`CheckWhole` makes every comparison for all rows, a bounded step on each snapshot. It walks the keys in the order of the index of records, which is also that of their tables' indexes.
On PostgreSQL it also scans each index, since a second reader had a database with a damaged index page put back into service. That reads every leaf, but not every inner page.

| Option | Result |
| --- | --- |
| Only `recover` | It closes the day's limits and every API key, for a database that has lost nothing |
| Replicas check again and again, and go on by themselves | Pruning could delete the evidence, and a disk that drops writes would be back in service with nobody told |
| **A replica checks when it starts** | Chosen. A restart is somebody's act, and an upgrade from 0.4.0 is one |

Only a route that was stopped for damage alone goes back. A copy, a lost commit or a recovery under way still needs `recover`, which makes the same check first.

On four cores of a machine at a load average of 230, `BenchmarkCheckWhole` took 1.6 s on SQLite and 1.7 s on PostgreSQL for 100,000 keys of pruned payments. With 100,000 stored payments too, it took 6.4 s and 4.8 s.
That is about 17 µs for a key and 30 to 50 µs for a payment, on one connection. Every recovery now waits for it, so a hundred million keys add about half an hour, if it grows in proportion. No larger database was timed.

## The test

The gateway's simulation runs on SQLite, so it could find none of this. `TestReplicasThatRaceRaiseNoFalseAlarm` has four replicas upgrade a database of 0.3.0 or 0.4.0 on a real PostgreSQL, and then
accept, lead, prune, merge, read and restart on two routes. A proxy holds up single statements, also within one round trip. The test fails on a first read's alarm too, which the repeat would otherwise hide.
`-race-seed N` draws other choices. A seed does not fix how the processes interleave, so a failure may take some runs to repeat.

With the merge's snapshot undone, it failed in 3 runs of 3, and in 5 of their 6 races. Two earlier forms were weaker: one never pruned the database of 0.4.0, which waits for a checkpoint,
and one had leases so short that a busy machine spent three minutes changing leaders.
