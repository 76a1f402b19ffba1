Status: fixed
Test: go test -C lab ./ledger/consensus -count 1 -run '^(TestSnapshotLeavesNoEntryThatMayNotHaveBeenCommitted|TestCrashWhileInstallingASnapshotLeavesNoSuchEntryEither)$'

# An entry that was never committed was published later

**How it showed.** A leader was cut off while it proposed a reorg, returned through a snapshot, and came to lead again. It sent
the failed reorg, as committed, to a restored validator, which then served a block that no other node had.

**Cause.** After installing a snapshot, hashicorp/raft keeps the end of the old log, uncommitted entries included, and as leader
replicates from it.

**Fix.** A log that does not hold the snapshot's last entry is deleted, as the Raft paper says. That happens after an install, and
again at each start in case a crash came in between.

**Test.** They look at the log that is left, which is quick and certain, and failed with the fix taken out.

**Cost.** None.

**Tried against it.** The original case, on three real processes, now passes.
A second reading went through `dropStaleLog` for a log that ends before, at and after the snapshot, and found no case that keeps a
stale entry or deletes an acknowledged one. Its tests passed under `-race` on a busy machine.
