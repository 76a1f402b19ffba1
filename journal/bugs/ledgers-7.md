Status: fixed
Test: go test -C lab ./ledger/... -count 1 -run '^(TestLaggingValidatorStartsAgainAfterACleanStop|TestStoppingValidatorTakesNoSnapshot)$'

# SIGTERM ruined a lagging validator's folder

**How it showed.** After a clean stop, every start exited with `got entry 77, but this node's next is 75`.

**Cause.** A stopping node skips entries, Raft counts them as applied, and a snapshot that was waiting then covered them.

**Fix.** No snapshot is taken while the node is stopping, or while it holds entries back.

**Test.** Both failed with the fix taken out.

**Cost.** A lagging validator's Raft log grows until the lag ends.

**Tried against it.** The original case, ten stops with the default log, now passes.
A second reading read the snapshot's two guards against the queue of held entries, and found no gap. Its tests passed under `-race`
on a busy machine.
