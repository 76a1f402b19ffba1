Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestCoordinatorsAt150msKeepP5AtAHighBaseFeeThoughSomeBlocksAreFull$'

# Near 60 gwei, a stranger that takes a few blocks makes coordinators 150 ms from their nodes fall behind peak

**How it shows.** In the simulation the base fee is 62 gwei, and a stranger announces all that is signed and shuts the coordinators out of four blocks in 32. After 288 s at peak the p99 of mints is 48 s. Without the full blocks it was 18 s.
With 55 and 61 gwei in turn it is 44 s. Coordinators 20 ms away kept P5 there, but not against four blocks in 16: 36 s, and 34 s without the rule of [coordinator-86](coordinator-86.md). Those two figures are from before [coordinator-88](coordinator-88.md).
No transfer is wrong.

**Cause.** By reading, it is [coordinator-31](coordinator-31.md) and [coordinator-32](coordinator-32.md) together. Parts that fit geth's fee cap need most of the Minter's blocks, and each lost block costs a coordinator more than that one.

**Why it stayed open.** It needs a fix for one of those two. Three changes were built for this case. Without the spacing of [coordinator-23](coordinator-23.md) the p99 was 46 s, and without the simulation after a lost block 48 s.

The third had `MostGas` allow for one rise of the base fee in place of two. The test's case then kept P5, but the bug only moved up by an eighth: the p99 was 36 s at 66 gwei, and 48 s at 70, against 58 and 74.
It was not kept, for the reasons in [coordinator-94](coordinator-94.md).

**Fix.** A batch is [filled by what it costs](../planning-by-cost.md), so it no longer needs most of the blocks. The test keeps P5, with a different holder for each mint in place of one for all.

**What is not fixed.** The test above always minted to one holder, and now has 2% new ones. If every mint is to a new holder, which it never played, the p99 after four minutes is 39 s.
That takes distance ([coordinator-31](coordinator-31.md)) and the fee cap ([coordinator-32](coordinator-32.md)) together, and less of each than either limit needs alone.
