Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestABridgeMovesWhateverStateItIsIn$'

# A resume trusted a refill that was not final, just after the successor had opened

**How it showed.** In an attack on [recovery-37](recovery-37.md). The successor had most of the dollars, and lost one. It was refilled, and the last call opened it. `resume` went
ahead at once, though a reorg could still drop the refill.

**Cause.** In the earlier blocks the waiting successor owed nothing, so the dollars that cover its predecessor's debts counted as a surplus.

**Fix.** In those blocks the predecessor's debts are taken off.

**Test.** That case. It failed without the fix.

**Cost.** The dollars that the predecessor still held are not counted, so a resume can wait until the opening is final. It already did if there were no debts.

**Tried against it.** `TestRandomTheftsHalfWayThroughAMove`, with 1,000 seeds. It robs both ends that are in service, follows the commands' advice, and finishes the move.
With the fixes of recovery-50 to -56 undone together, the test failed.

**Since then.** A move no longer splits the money, the debts or the inboxes between two deployments, so this state cannot arise. The test robs a bridge before, between and after the handovers,
repairs it at each later step, and demands the exact shortfall and every transfer carried out once.
