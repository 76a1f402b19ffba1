Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAReorgThatRemovesThePauseAndTheResumeBeforeItPausesTheVault$'

# After a reorg removes a resume and the named pause, the other ledger is paused late

**How it shows.** The Minter is paused, resumed and paused within three blocks, and the Vault's resume names the second pause. A reorg replaces all three with a shorter branch, which has a theft and a pause,
both stamped before the Vault's resume. The Vault runs until that branch reaches the height of the named pause, and is then paused. So the delay is less than the reorg's depth in blocks, but it lasts for as long as the ledger stalls.

**Cause.** The fix of [monitor-16](monitor-16.md) takes a pause below the named height, with an earlier last resume, for one that a lagging node shows. By reading, the monitor paused at once before, if the pause was its own.

**A second way.** A reorg removes the named pause, adds a theft in a backdated block, and the ledger stalls unpaused. The other ledger ran until the stall ended, if the theft was below the named height or the monitor
never saw the pause.

**Fix.** A state is no longer taken for one on a lagging node if it cannot be an ancestor of what the admin saw:

- It has reached the height of the named resume, and lacks it.
- It has a forgery, and the resume says that the audit passed in that epoch ([monitor-34](monitor-34.md)).
- It runs at the named pause's height, and has a finding that is neither a loss nor a forgery that the resume accepts. A loss goes by the shortfall.

**Test.** It and `TestATheftThatReplacesThePauseUnseenOrBelowItPausesTheVault` were expected failures. Each condition was taken out in turn, and one of them failed.

**Cost.** By reading, a resume is now undone if a lagging node shows an orphaned branch with a bad delivery that the admin has not accepted, or with other cursors than it saw.

**Tried against it.** See monitor-34. What is left is [monitor-64](monitor-64.md).
