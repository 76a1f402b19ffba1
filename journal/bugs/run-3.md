Status: fixed
Test: go test ./internal/tools/admin -run TestMistakesAreRefused

# `admin payout-rules` took a gas that stopped all releases

**How it showed.** An independent test of the operator's tools. `--gas 20000000` exited 0.

**Cause.** Only the floor was checked.

**Fix.** The costs are measured as for a deployment. A gas that leaves a checkpoint no room, or is too low for the dollar, is refused.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** None.
