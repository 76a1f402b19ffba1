Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestARestartForgivesNothingThatIsUnverified|TestAFindingAboutThePresentOutlastsARestartWithoutANode)$'

# A restart forgave all that `max_unverified` should pause for

**Found by** an independent test of the core services.

**How it showed.** With a limit of 100 and Ashgrove halted, 1,000 was minted during the monitor's restart. It never paused.

**Cause.** The monitor trusted the first cursors that each process saw. It also cleared a remembered `unverified` or `shortfall` finding before it had read both ledgers.

**Fix.** It counts from the source's sums, which it saves, and from the cursors at the last resume, which it reads from that block. A remembered finding is not cleared for want of a first read.

**Test.** Both fail on 530cbd75. The case that first showed it fails on 530cbd75's programs, and passes now. `TestBlindMonitorPausesOnlyPastItsLimit` relied on the forgiving restart, so its limit and its second forgery are now larger.

**Cost.** Two round trips for a resume that the monitor missed. If that block's state is pruned and the source's node is stuck, the monitor may pause once more.
With an empty disk and no source node it knows nothing, and counts from its own start.
