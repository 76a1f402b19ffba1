Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestMakingWayLeavesNoBatchToRevert$'

# Making way for a large release leaves the coordinator's later batches to revert

**How it showed.** Seed 90006240, one of two that failed among 25,000 at 2fe2203. A lone coordinator's batch reverts with `MissingEntries(1, 1)` on a quiet ledger.
It is no regression: f22fcdc gives the same fingerprint. With that one check switched off, the run passes: the next block has no release, and then they go on.

**Cause.** Nonces 1 and 2 carry entries 2 and 3 of lane 1. Then a burn of 250,000 is signed, which fits the burst cap of 277,778 only at the start of a block.
`makeWay` abandons both batches, and the burn's replaces nonce 1. It leaves no room for another, so nothing replaces nonce 2, which stays in the mempool and runs without
the entry before it. The oracle is right: nothing but the coordinator caused that.

**Fix.** Once the first of those batches has been replaced, the coordinator cancels any that nothing has replaced. The large transfer goes first, and waits for no cancellation.

**Test.** That seed, which fails without the fix. `TestOnlyAbandonedCallsAreCancelled` covers `txmgr`'s part.

**Cost.** An empty transaction in place of each revert. A batch that takes such a nonce before the next block must offer an eighth more again.

**What is left.** In that seed the next block still has no release. The coordinator cannot tell its cancellation from the batch, so it simulates the next one, and the head has no room for it.
That happens only while the burst cap is spent, when P5 does not apply.

**Tried against it.** Only by its author: the coordinator's and the simulation's tests, and 4,000 new seeds from 93,000,000. Nothing was played on real processes.
