Status: fixed
Test: go test ./internal/services/gateway/... -count 1 -run 'ASnapshotIsNoticed|OnlyOnceAL|ADumpOfPostgres|RestoredFile|DoesNotPassItsIDOn|WaitsForANewBlock'

# A gateway on an old database paid a cancelled payment, and gave a lost payment's ID to another

**How it showed.** An independent test of the operator's tools restored a backup that was made during a pause. The gateway said `ready`, paid 700 that it had cancelled, and answered 404 for a payment that it had acknowledged.

**Cause.** Only a batch left a trace outside the database. An ID was a hash of the key alone.

**Fix.** A link of the treasury on Brindle follows all that the database says. The leader seals an empty batch a second after an acceptance, and at once after a failure or a cancellation, unless another batch has gone.
An end is shown, in any answer or event, only once that link is in a block. A batch that a pause has caught gives way to it. A starting replica sends and answers nothing until it has checked a block that is newer than its start, or has waited 40 s for one.

Copies also give themselves away: an SQLite file by its header, a folder by the creation time of its stamp, and a PostgreSQL dump by a row's `xmin`. An ID now depends on the request too.

**What it left** is in [ops-4c](ops-4c.md), which is fixed, and in the open [ops-4b](ops-4b.md).

**Test.** The tests of the link, the copies and the ID fail with those taken out. The original script waits for a success from a gateway that now answers 503, so an adapted one ran.
It restored a backup over the file and into an empty folder, a copied folder, a folder with its own stamp, a `pg_restore`, a base backup and a promoted standby that was behind.
Each got 503, and after the runbook the cancelled payment had paid 0, and the lost one 300 under its old ID.
It began with a kill and an upgrade of 530cbd75's binary, with 40 payments made or under way, on each database. All were paid once, under their IDs.

**Rerun** with the fixes of [world-5](world-5.md) and [depot-2](depot-2.md): the original script exits 2, at that wait. No gateway can pass it: it waits for a payment whose only record it has deleted, and never sends that request again.
It got past the wait before only because another payment took the ID, which is the bug. A copy that adds only the runbook's recovery and that repeat, with the same verdict, exits 0.

**Cost.** Up to one small Brindle transaction a second while payments arrive, and 2.5 while some fail or are cancelled. A cancellation took 0.5 to 0.9 s with 1 s blocks. In the outside check's story of the gateway, 11 of 384 got a 503 and had to be repeated, around reorgs of Brindle and faults of the database.
Without Brindle, or gas there, no payment fails or is cancelled, and pruning waits for those that would. A start waits for a block. Moving a database by a copy needs a recovery. The schema changes, so 530cbd75 cannot go back on it.
