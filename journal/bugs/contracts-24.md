Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestSingleMintsDoNotSlowTheMinterWhileTheBaseFeeSwings$'

# A stranger that only announced held the Minter below peak while the base fee swung around 59 gwei

**How it showed.** At peak, with a base fee that alternated between 55 and 61 gwei, mints had a p99 of 33 s, and the backlog grew. It was the third case of [contracts-21](contracts-21.md).

**Cause.** While a lane is announced, the Minter took a part only above 51 gwei. A coordinator at 55 gwei dared not cut, since the fee could fall under that, and a whole checkpoint cannot pay 61 gwei under geth's cap.

**Fix.** A delivery above that fee excuses parts for three more blocks. They must still cost a third of an ether. The coordinator follows those deliveries, and cuts while the excuse lasts.

**Test.** That case, which fails without the fix, and now has a p99 of 10 s. `Turns.t.sol` has the rule's edges, and the invariants' forecast has the rule, which `testContestsAtAHighBaseFeeKeepThePromises` plays.
The model has no turns or fees.

**Cost.** A rival that wins every block can use small parts in those three blocks too. With 49 and 55 gwei it made the p99 95 s in place of 51 s, as at a steady 55 gwei, and it pays as much as there.
At a steady 56 gwei, announced, coordinators 100 ms from their node had 20 reverts in place of 3, and a p99 of 13 s in place of 11 s. A mint costs up to 2 gas more, and a delivery above 51 gwei writes one more slot. A new deployment is needed.

**Tried against it.** A first version let the coordinator cut only right after such a delivery. Mints then fell behind with 49 and 55 gwei, which the test keeps. That led to [contracts-23](contracts-23.md).
Ninety random cycles of the fee between 32 and 68 gwei ran for 192 s at peak, with and without announcements, large deposits, and 100 ms to the node. Before the two fixes nine had a p99 of 30 s or more, at worst 105 s.
After them three had, at 30 to 35 s, where they had had 29, 32 and 67 s. All three had large deposits, 100 ms, and fees of 55 to 63 gwei. One had a steady 62 gwei and no stranger, which is [coordinator-32](coordinator-32.md).
A second reading compared six patterns of the fee before and after the fixes. With a reorg at every seventh block, or a node that was down one second in nine, no p99 was over 14 s.
It found that distant coordinators were slowed ([coordinator-86](coordinator-86.md)), and that a paying rival now breaks P5 at fees at which it could not ([contracts-30](contracts-30.md)).

**Since.** [The Slot](../rationed-slot.md) replaced announcements and the rule for parts. The test above now guards the same outcome.
