Status: open
Test: go test -C lab ./sim -count 1 -run '^TestABacklogOfMintsInSmallBatchesClearsInTime$'

# A backlog of mints in small batches clears more slowly than the simulation demands

**How it shows.** Seed 84018750 (`flood`) ends with "brindle has reached only 392 of 400 in 64 s". The standby is the only coordinator, and is near its node. Checkpoints have 8 entries, and no batch
carries more than 13. A rival offers one entry in every block. The last batch has been sent when the time runs out. No check of safety fails up to there.

**Cause.** Not established. The limit allows one block for each checkpoint, and 22 s besides. Of the 65 blocks from 31 to 95, the rival takes four (82 to 85). In 23 more the coordinator has no transaction:
five in a row (32 to 36), which are not explained, and 18 single ones. Without the rival the seed passes, but the coordinator still leaves 18 of 68 blocks unused.

The likely cause of the single ones is that a near coordinator waits to see each batch included (`maySend`), while the simulation shuffles its actors in every second. A step before one block and after the next would lose
a block, one time in four, which fits the count. If so, that part is the simulation's coarse clock, as in [coordinator-23](bug-coordinator-23.md). No experiment has confirmed it, and the case has not been played on real processes.
It needs neither the high base fee of [contracts-21](bug-contracts-21.md) nor the distance of [coordinator-31](bug-coordinator-31.md).

**Why it is open.** No fix has been tried, and it is not known whether the coordinator or the simulation is at fault. The seed, the story and the limit are unchanged.

**Until then.** Let a transaction on Brindle hold several checkpoints. That has not been tried on this seed. A deposit that waits past its deadline is refunded.
