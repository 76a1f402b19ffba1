Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestABridgeMovesWhateverStateItIsIn$'

# With the other deployment's file, a forged debt counted as a shortfall

**How it showed.** In random histories of a move, 10 of 60 of which ended with more paid in than the thief had got. That cannot be taken out again.

**Cause.** Only the forged debts of the file's own Vault were taken off what is owed, though the debts were those of the Vault in service.

**Fix.** What a repair of that Vault would void or restore is counted too.

**Test.** Both files must give no shortfall. The successor's gave one without the fix.

**Cost.** None.

**Tried against it.** `TestRandomTheftsHalfWayThroughAMove`, with 1,000 seeds. It robs both ends that are in service, follows the commands' advice, and finishes the move.
With the fixes of recovery-50 to -56 undone together, the test failed. A later reading found [recovery-91](recovery-91.md).

**Since then.** A move no longer splits the money, the debts or the inboxes between two deployments, so this state cannot arise. The test robs a bridge before, between and after the handovers,
repairs it at each later step, and demands the exact shortfall and every transfer carried out once.
