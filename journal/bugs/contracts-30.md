Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestARivalCannotUseCostlyBlocksToSlowTheMinter$'

# One block in four above 51 gwei lets a rival that wins every block hold mints below peak

**How it shows.** The base fee is 47 gwei for three blocks and 52 for one. A rival that outbids the coordinators in every block sends the smallest parts that the Minter takes. After 96 s at peak the p99 is 49 s, and after 144 s it is 71 s.
Before the fix of [contracts-24](contracts-24.md), which caused this, it was 15 s. With a fee that goes from 52 gwei down to 35 and back in seven blocks, it is 31 s in place of 14 s.

**Cause.** A delivery above 51 gwei excuses parts for three more blocks, whoever sends them. So [contracts-21](contracts-21.md) no longer needs a fee that stays high.

**Why it stayed open.** Three other rules were built. With an excuse of two blocks the p99 after 96 s was 35 s, and with one block 33 s. The last also brought back a growing backlog for a stranger that only announces.
The third wanted parts of two thirds of an ether in the excused blocks. It refused an honest coordinator's part, and by reading a rival could still spend two blocks on each checkpoint, for which peak has no room.

**Why the excuse stays.** Without it, a stranger holds mints below peak for the price of its announcements, while the fee swings around 59 gwei. This rival must outbid everybody in every block, and pay for all the mints. Nothing is lost in either case.
It cannot be done at usual fees: the excuse rests on the block's own base fee, which no sender can fake, and by reading a part under 490 entries is never excused below 17 gwei.

**Fix.** [The Slot](../rationed-slot.md) replaced announcements and the rule for parts, so there is no excuse left to use. The same fees and rival keep P5.
