Status: open
Test: go test ./internal/monitor -count 1 -run '^TestAReorgThatRemovesTheNamedPauseAndTheResumeBeforeItPausesTheVault$'

# After a reorg removes a resume and the named pause, the other ledger is paused late

**How it shows.** The Minter is paused, resumed and paused within three blocks, and the Vault's resume names the second pause. A reorg replaces all three with a shorter branch, which has a theft and a pause,
both stamped before the Vault's resume. The Vault runs until that branch reaches the height of the named pause, and is then paused. So the delay is less than the reorg's depth in blocks, but it lasts for as long as the ledger stalls.

**Cause.** The fix of [monitor-16](bug-monitor-16.md) takes a pause below the named height, with an earlier last resume, for one that a lagging node shows. By reading, the monitor paused at once before, if the pause was its own.

**Why it is open.** No fix was built. The state is just what a lagging node shows in `TestAnEarlierPauseThanTheNamedOneDoesNotUndoAResume`, where the resume has to hold. Only a monitor that saw the
orphaned resume could tell the two apart.

**A second way.** A reorg removes the named pause, adds a theft in a backdated block, and the ledger stalls unpaused. The other ledger runs until the stall ends, if the theft is below the named height or the monitor
never saw the pause (`TestATheftThatReplacesTheNamedPauseUnseenOrBelowItPausesTheVault`, an expected failure). Otherwise it is paused ([monitor-60](bug-monitor-60.md)). By reading, the first looks like a node that has gone back,
and the second like `TestAnOrphanedBranchWithoutTheNamedPauseDoesNotUndoAResume`.
