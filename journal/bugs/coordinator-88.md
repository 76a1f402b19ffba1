Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestCoordinatorsAt200msKeepP5ForLongWhileTheBaseFeeSwings$'

# A stranger that only announced held coordinators 200 ms from their nodes below peak

**How it showed.** The base fee was 55 and 61 gwei in turn. After 288 s at peak the p99 of mints was 37 s. With the rule of [coordinator-86](coordinator-86.md) taken out it was 16 s. That fix was tried for 144 s, which gave 19 s.

**Cause.** By reading, above about 58 gwei a distant coordinator cuts a checkpoint anyway. That rule kept it from cutting in the blocks between, which then carried only the rest of one, as in [contracts-23](contracts-23.md).

**Fix.** The rule is off for four blocks after two such fees at most three blocks apart.

**Test.** That case, which fails without the fix, and now has a p99 of 17 s. The cases of coordinator-86 and [coordinator-87](coordinator-87.md) still pass.

**Cost.** Of 36 runs, one was over a second slower, and it had broken P5 already: 41 s in place of 36 s, with 55, 61 and 61 gwei, at 150 ms, and with full blocks.

**Tried against it.** Those runs had nine patterns of the fee between 49 and 61 gwei, with announcements, at 150, 200 and 400 ms. At 200 ms four had broken P5, and none does now.
At 400 ms all nine break it, before and after ([contracts-21](contracts-21.md)). With full blocks at 150 ms, five still do ([coordinator-89](coordinator-89.md)).
A first version went by a single such fee. With one in six blocks, at 400 ms, it took the p99 from 46 to 84 s.
The simulation passed 2,000 seeds from 89,100,000.
A second reading saw the test fail without the fix, and ran eight patterns at 200 ms, and five of them at 300 ms, for 288 or 720 s. In 720 s this case breaks P5 again, with 35 s in place of 83 s,
and one pattern went from 18 to 43 s. Both are [coordinator-94](coordinator-94.md). At 300 ms that pattern went from 85 to 99 s, and another from 20 to 30 s in 288 s, but from 50 to 44 s in 720 s.

**Since.** [The Slot](../rationed-slot.md) replaced announcements and the rule for parts. The test above now guards the same outcome.
