Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestACoordinatorUsesTheRoomAboveACrowd$'

# After three full blocks, a coordinator left room unused for a stranger that lags

The first fix helped only if a block takes three quarters of the going tip. The second is in the last section.

**How it showed.** In a model, a stranger outbids a lone coordinator and fills three Ashgrove blocks in a row, delivering three fifths of the traffic in each. A coordinator that competed for every block would keep each wait below to 26 s.

| What the stranger does next | Longest wait |
|---|---|
| Nothing | 38 s |
| It keeps delivering, and fills three blocks in four | 46 s |
| It keeps delivering, fills every other block, and pads the rest to seven eighths at the lowest tip | 56 s after ten blocks, and 5 s more with each |

**Cause.** At the third short block the coordinator takes the stranger for its twin in blocks that are too small, and sits the next one out ([coordinator-15](coordinator-15.md)). It stops doing so if that block had gas to spare
([coordinator-27](coordinator-27.md)). But by then the block is lost, and gas used does not tell whether the coordinator's batches would have displaced what used it.

**Fix.** It still gives way, and cancels its batches. But if the rival lags, it sends them again behind the cancellations, at three quarters of the going tip, for that one block. A twin that fills the block comes first,
and any room that is left goes to them. If one succeeds, it takes over. The next attempt replaces them at the going tip, so nothing creeps up. A standby offers 70%, because two that had both given way
alternated in the block, and releases waited 35 s. All cancellations but the first now go in one round trip: one by one, they made the wait 34 s from 500 ms away.

**Test.** The three cases were expected failures, and pass. A fourth has two coordinators.

**Cost.** Gas for those batches if they revert or are cancelled. With two coordinators, short runs of the stranger carried up to 8% more entries for the same deliveries. Twins 500 ms away, in blocks that hold five sixths of the traffic,
delivered 5% less in 40 blocks and 11% more in 100.

**Tried against it.** Twelve patterns of the stranger, with one coordinator and two, at three distances. The three cases now wait 26 to 28 s, and no pattern waits longer than before.
Those that still pass 30 s have four full blocks in a row, or a stranger who fills blocks while delivering a third of the traffic, to which nobody gives way. In 96 runs of twins and slow rivals, no wait crossed 30 s that had not.
For these runs the model sent a group in one round trip. By reading, a stranger who pads at more than three quarters of the going tip still gets that block, for nearly what it costs to outbid the coordinator.
Nothing was played on real processes.

Two earlier rules were dropped: to give way to no rival that lags, or only if the block also had a quarter of its deliveries from us. With either, twins outbid each other again.
Judging a block by its tips was not built, since it comes a block too late for the first two cases.

**What that left.** In a second reading, the tests failed without the fix. But where others fill the rest of each block at 80% or 95% of the going tip, a lone coordinator's waits are exactly the old ones: 38 s, 46 s and 56 s.
At 60% they are 26 s, and so they are with two coordinators. A higher share of the tip would only narrow the gap.
The fix stays, since no case was worse for it. With a fifth of the cancellations or their replies lost, twins' tips stayed under 6 gwei in 40 blocks.
By reading, a reorg that puts its own transactions back in the mempool makes it replace those at above the going tip, for those nonces and one block. That was not run.

**The second fix** is that of [coordinator-53](coordinator-53.md): a coordinator gives way to a rival that lags in a full block only once it has come first itself and not kept pace. The first case at 80% was an expected failure, and passes.
At 95% the three cases now wait 26 s, where they waited 38 to 61 s. The first fix still serves where blocks are too small.
