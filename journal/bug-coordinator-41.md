Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestACoordinatorUsesTheRoomAfterThreeFullBlocks$'

# After three full blocks, a coordinator leaves room unused for a stranger that lags

**How it shows.** In a model, a stranger outbids a lone coordinator and fills three Ashgrove blocks in a row, delivering three fifths of the traffic in each. A coordinator that competed for every block would keep each wait below to 26 s.

| What the stranger does next | Longest wait |
|---|---|
| Nothing | 38 s |
| It keeps delivering, and fills three blocks in four | 46 s |
| It keeps delivering, fills every other block, and pads the rest to seven eighths at the lowest tip | 56 s after ten blocks, and 5 s more with each |

**Cause.** At the third short block the coordinator takes the stranger for its twin in blocks that are too small, and sits the next one out ([coordinator-15](bug-coordinator-15.md)). It stops doing so if that block had gas to spare
([coordinator-27](bug-coordinator-27.md)). But by then the block is lost, and gas used does not tell whether the coordinator's batches would have displaced what used it.

**Why it is open.** Two rules were built: to give way to no rival that lags, and to give way to one only if the block also had a quarter of its deliveries from us. The first kept all three cases to 26 s, and so did the second for the first two. It was not run with the third.
With either, twins in blocks that are too small outbid each other again: `TestTheTipStaysLevelInBlocksThatAreTooSmall` failed with a tip of 6.6 gwei. That needs no attacker, so neither was kept. Judging a block by its tips as well as its gas might cure the third case, and was not built.

**Until then.** Releases catch up when the stranger stops paying for full blocks.

**Tried against it.** Only the runs above. Nobody else has read them.
