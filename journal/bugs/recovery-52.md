Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestABridgeMovesWhateverStateItIsIn$'

# The audit said Sound while a transfer waited for an end that was retired

**How it showed.** An end handed over before it was drained, which takes endorsements made by hand or a reorg that is too deep. The transfer can never end, and the audit
of either deployment counted it as in flight and said that P1 to P3 hold.

**Cause.** Only an entry that a repair had passed over counted as lost.

**Fix.** What is due to a retired inbox is a `lost` fault. The money is still in the Vault, but no repair can pay it.

**Test.** Both directions, with both files. All four said Sound without the fix.

**Cost.** The old deployment's audit then stays UNSOUND, and a resume needs `--force` until both ledgers have moved.

**Tried against it.** The test of an honest move, which is sound at every step, and `TestRandomTheftsHalfWayThroughAMove`, with 1,000 seeds. It robs both ends that are in service, follows the commands' advice, and finishes the move.
A second reading paused, audited, repaired and resumed both deployments at each step of an honest move with a debt and several calls, in both orders. Nothing was accused or refused.
With the fixes of recovery-50 to -56 undone together, the test failed.

**Since then.** A move no longer splits the money, the debts or the inboxes between two deployments, so this state cannot arise. The test robs a bridge before, between and after the handovers,
repairs it at each later step, and demands the exact shortfall and every transfer carried out once.
