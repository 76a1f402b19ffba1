Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestAStrangerWhoAlsoFillsBlocksDoesNotSlowANearCoordinator$'

# A stranger that took four blocks in 32 made a near coordinator fall behind peak

**How it showed.** The base fee was 55 and 61 gwei in turn, and a stranger announced all that was signed. It also shut the coordinators out of every other block, for 8 s in each 32. After 576 s at peak the p99 of mints was 37 s, and growing.
With 8 s in each 24 it was 60 s.

**Cause.** Four late batches make a coordinator send one early ([coordinator-33](coordinator-33.md)). Since [coordinator-86](coordinator-86.md), that stopped it from cutting checkpoints for 32 blocks, which brought back [contracts-24](contracts-24.md).

**Fix.** That lasts 32 blocks only if the round trip to its own node is long, which a stranger cannot bring about by filling blocks. Otherwise it lasts four.

**Test.** The first case, for 288 s. The longest wait was 24 s before the fix, and is 15 s. The cases of coordinator-86 are still at 19, 16 and 18 s.

**Cost.** By reading, a coordinator whose node is near, but far from the block producer, keeps the fix of coordinator-86 only while it goes on sending early. That was not measured.

**Tried against it.** The runs of 576 s had an oracle that lets a near coordinator lose a batch to its own, as coordinator-33 describes.
A second reading saw the test fail without the fix, and ran five patterns of full blocks, at 20 and 150 ms, with 49 and 55 gwei and with 55 and 61. At 20 ms all kept P5 but the densest at the higher fees.
That one, and the higher fees at 150 ms, are [coordinator-88](coordinator-88.md) and [coordinator-89](coordinator-89.md). The simulation passed 2,000 seeds from 89,100,000.

**Since.** [The Slot](../rationed-slot.md) replaced announcements and the rule for parts. The test above now guards the same outcome.
