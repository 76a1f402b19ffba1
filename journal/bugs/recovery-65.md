Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestABridgeMovesWhateverStateItIsIn$'

# A reorg between the two handovers stopped the move, and `drained` hid a stranded transfer

**How it showed.** In an attack on [recovery-51](recovery-51.md). One end had retired, and a too-deep reorg of the other ledger dropped a transfer that it had carried out. `drained` refused
for good, as by reading do `endorse hand-over` and `hand-over`, so no dollar could leave. And since that fix, `drained` said that both ends were drained while a true transfer waited for a retired end.

**Cause.** Only entries ahead of a retired inbox were passed over, and without a word.

**Fix.** The move never waits for a retired inbox. `drained` and `endorse hand-over` warn of each lane in which it differs from its source.

**Test.** Both cases, with either ledger first. All four failed without the fix.

**Cost.** After such a reorg the old deployment's audit stays UNSOUND, so its resume needs `--force`. The runbook says so.

**Tried against it.** The first test finishes the move, and requires that the successor is backed exactly. Signers that have halted were not tried.
A second reading undid the fixes of recovery-61 to -67 together, and the test failed. With them, the drills and the simulation passed.
A further reading undid this fix alone, and all four cases failed. In 300 random moves, a reorg behind a retired end dropped, reordered and added transfers. Each move finished with the successor backed,
and `drained` warned whenever a transfer was lost. Halted signers were again not tried.

**Since then.** A move no longer splits the money, the debts or the inboxes between two deployments, so this state cannot arise. The test robs a bridge before, between and after the handovers,
repairs it at each later step, and demands the exact shortfall and every transfer carried out once.
