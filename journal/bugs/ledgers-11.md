Status: fixed
Test: go test -C lab ./ledger/consensus -count 1 -run '^TestLeaderWaitsForASnapshotThatIsSlowToInstall$'

# With a short Raft log, a validator never caught up

**How it showed.** With `raft_log_size = 4` and entries that take 0.35 s to execute, it had stored no Raft entry after three
minutes.

**Cause.** Installing a snapshot means fetching and executing its entries. The leader gave that 3 s, backed off, and came back
with a newer snapshot.

**Fix.** The leader offers the same snapshot until it is answered. A longer timeout would only have moved the limit.

**Test.** An install of 7 s must succeed. It failed with the fix taken out.

**Cost.** None.

**Tried against it.** In the original case the validator is level after 22 s, and after 68 s with the default log.
The test failed once in 300 runs, when the validator's own snapshot displaced the repeated one, so the leader now allows for that.
A second reading read the loop, which ends with the validator or after two quick failures. Its tests passed under `-race` on a busy
machine.
