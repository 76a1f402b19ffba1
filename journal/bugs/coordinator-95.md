Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestOpeningABlockLeavesNoBatchToRevert$'

# Making way for a large release leaves the coordinator's later batches to revert

**How it shows.** Seed 90006240, one of two that failed among 25,000 at 2fe2203. A lone coordinator's batch reverts with `MissingEntries(1, 1)` on a quiet ledger.
It is no regression: f22fcdc gives the same fingerprint. With that one check switched off, the run passes: the next block has no release, and then they go on.

Seed 96023040 shows it too, with the same steps.

**Cause.** Nonces 1 and 2 carry entries 2 and 3 of lane 1. Then a burn of 250,000 is signed, which fits the burst cap of 277,778 only at the start of a block.
`makeWay` abandons both batches, and the burn's replaces nonce 1. It leaves no room for another, so nothing replaces nonce 2, which stays in the mempool and runs without
the entry before it. The oracle is right: nothing but the coordinator caused that.

**Why it stayed open.** It costs gas and a block, and needs a burst cap that one transfer nearly fills. A fix was built (58b95a4), which cancelled the nonces that were left over after sending.
It ended these reverts, but a second reading found that it made releases later, near `max_fee_gwei` ([coordinator-97](coordinator-97.md)) and beside a rival ([coordinator-98](coordinator-98.md)). So it was undone, and a further reading found nothing of it left in the code.
A leftover batch is of use if a rival comes first, which a coordinator cannot know when it must choose. By reading, cancelling before sending has both faults too.

**Fix.** `makeWay` is gone. A block's releases are [planned together](../planning-by-cost.md), so the large one can go first without replacing anything. The seed tells another story now. The test has a large release become final at each second of a block in turn, and allows no revert.
