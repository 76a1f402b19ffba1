Status: limit
Test: go test ./internal/services/coordinator -count 1 -run '^TestACoordinatorOutbidsATipThatKeepsRising$'

# A tip that keeps rising fast keeps releases out of Ashgrove's blocks

**How it shows.** It breaks T1, T6 and T9. At 7e2611e, with 12 s blocks of 60,000,000 gas, geth's fee cap and 100 burns a second, a stranger with no key filled the blocks and doubled its tip in each,
from 30 to 240 gwei. Four blocks in a row had no release, and the p99 was 72 s. Both coordinators ran, with a `max_fee_gwei` of 500. Nothing was lost, and the releases caught up afterwards.

**Cause.** After a block that left it out, the coordinator offered half as much again as that block's median tip. However often it had lost, it was one block behind a tip that rose faster.

**Partly fixed.** After a full block that outbid it and delivered next to nothing, it offers 2.25 times the median, and half as much again for each bump in a row that has failed. If a rival delivered more, it starts from 1.5.
It does neither while blocks are known to be too small ([coordinator-53](coordinator-53.md)). In the model, a lone coordinator behind a tip that rises by 60% or doubles now waits 23 s, where it waited up to 140 s.

A second reading played the script on real processes again, with [coordinator-75](coordinator-75.md) fixed too. **Behind the doubling tip the p99 was 33.0 s, so the original case still fails.** It was 24.4 s at 20 gwei, and 13.4 s through a failover at 5.
As in [outside-14](outside-14.md), a replica that was behind left some questions unanswered. In the stretch at 0.9 gwei the judge found no mint to measure, which was not traced.

**Cost.** One block's releases tip 2.25 times the median, and not 1.5, when a dearer crowd suddenly shuts them out.

**Why it stayed open.** P5 has room to lose one block. A tip that triples takes two in a row, and releases wait 35 s, or 46 s from 500 ms away. A stranger who also delivers a third of them makes that up to 51 s.
With two coordinators the model has 35 s behind the slower tips too, and under geth's fee cap it is late behind a steady 280 gwei. One who watches the mempool can top any offer below `max_fee_gwei`, so only offering all of that after one lost block would close it. By default that is 15 ether
for 30,000,000 gas, whenever a crowd comes. The growing bump instead takes such a stranger to `max_fee_gwei` within about five blocks, by reading.

**What is left is a limit.** Any bid below `max_fee_gwei` can be topped, under [every policy tried](../simple-fees.md). The test requires P5 behind a steady or doubling tip, and that releases are at most one block late behind one that triples, where they wait 35 s.
