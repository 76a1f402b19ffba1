Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestCheapPayoutsDoNotMakeAStrangerATwin$'

# With cheap payouts, a stranger who did a third of the work passed for a twin

**How it showed.** The fix of [coordinator-24](coordinator-24.md) caused it. In a model at peak, with blocks of 60,000,000 gas and payouts of 12,000, a stranger at 2 gwei delivered a third of the traffic and filled the rest of each block.
A lone coordinator never outbid it. Releases waited 67 s after eight blocks, and 27 s before that fix. It breaks T1, T6 and T9.

**Cause.** The rival's deliveries were priced at `gas_per_entry`, which is an upper bound. A release to an existing holder costs under a third of it.

**Fix.** They are priced at what each entry cost in the coordinator's own last batch of some size. Until it has had one, that rule does not apply.

**Test.** That case, which failed without the fix. The model's receipts now state their gas.

**Cost.** By reading, in blocks that are far too small, a coordinator outbids its twin until one of its batches has succeeded, and again if payouts get much dearer.

**Tried against it.** Payouts of 5,000, 10,000 and 40,000 gas, three shares of the work, and one coordinator or two. Each waits as it did before coordinator-24's fix, and the twins' tips are unchanged. A larger share is [coordinator-53](coordinator-53.md).
In a second reading the test failed without the fix. Twins whose payouts went from 12,000 gas to 40,000, or back, or who started in small blocks, tipped 2.5 gwei at most. But if payouts get cheaper, the stranger passes again: [coordinator-61](coordinator-61.md).
