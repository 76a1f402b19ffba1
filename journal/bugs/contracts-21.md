Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestAStrangerCannotSlowTheMinterWhereTransactionsAreSmall$'

# A stranger can use the Minter's rule for parts to hold it below peak

**How it shows.** At a base fee of 56 gwei, a rival that wins every block with parts of 149 entries makes mints wait 54 s. It pays about a third of an ether a block. This is possible above 51 gwei, and was not before the Minter took parts
([coordinator-11](coordinator-11.md)), although above 59 gwei a default geth then sent no full checkpoint at all. And in blocks of 12,000,000 gas, which cannot hold a checkpoint, a stranger that only announces makes mints wait 61 s at half of peak.
There no full checkpoint moved before. A third case, a base fee that swings around 59 gwei, is fixed for geth's default fee cap ([contracts-24](contracts-24.md)).
It remains where every coordinator's node has a lower cap: with 0.75 ETH, the backlog grows while the fee swings between 42 and 47 gwei. It also remains for coordinators that are 300 ms or more from their nodes ([coordinator-86](coordinator-86.md)).

**Cause.** The Minter cannot tell whether a part is small because its sender's node or chain allows no more. It goes by the base fee, and so allows a rival's part in the first case, and refuses an honest one in the second.
In the third, the Minter excuses no part at those fees, and a whole checkpoint cannot pay the higher one.

**Why it stayed open.** A stricter rule was built: a part had to come within a fifth of a checkpoint of what 1 ETH buys, which is 348 entries at 56 gwei. The rival then sent that part, and the rest of the checkpoint in the next block.
Over four minutes the longest wait fell from 145 s to 63 s, and beside large deposits from 162 s to 92 s, with the backlog still growing. And a fall of the base fee by a ninth now made the Minter refuse honest parts, for a stranger that only announced. It was not kept.
A rule on parts alone that lets an honest coordinator cut a checkpoint in two lets a rival spend two blocks on it, and peak has no room for that. The Minter could also require the rest to go on into the next checkpoint.
That was not built: by reading, it would refuse an honest coordinator that lacks the announced signatures, as in [contracts-20](contracts-20.md). Allowing parts only from 59 gwei would widen the third case, which costs the stranger far less.
The block's gas limit could excuse the second case, but not a repricing or a limit on one transaction. That was not built either.

**Why the parts stay.** Without them, a default geth stops the lane at a full checkpoint for as long as the base fee is above 59 gwei, with no attacker, and so do small blocks. With them, only the range from 51 to 59 gwei
is worse than it was, and only while somebody pays a third of an ether a second.

**Tried against it.** A further reading ran eight patterns of the base fee between 50 and 62 gwei, with and without large deposits. The remittances missed P5 only at peak with a fee that crossed about 59 gwei in every block, at worst with a p99 of 47 s, and one run
found [coordinator-33](coordinator-33.md). Without the rival's parts, or without the announcements, the three cases have a p99 of 10 s or less, which `TestLateMintsNeedTheirStatedCauses` keeps. In the small blocks, the lane moves by about one checkpoint in 18 s. It built no fix.

**Fix.** [The Slot](../rationed-slot.md) replaced announcements and the rule for parts, and no contract looks at the base fee any more. Both cases keep P5. With every mint to a new holder, a rival that comes first in every block at 56 gwei leaves a p99 of 12 s.
