Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestACoordinatorOutbidsATipThatKeepsRising$'

# A tip that keeps rising keeps releases out of Ashgrove's blocks

**How it shows.** It breaks T1, T6 and T9. At 7e2611e, with 12 s blocks of 60,000,000 gas, geth's fee cap and 100 burns a second, a stranger with no key filled the blocks and doubled its tip in each,
from 30 to 240 gwei. Four blocks in a row had no release, and the p99 was 72 s. Both coordinators ran, with a `max_fee_gwei` of 500. Nothing was lost, and the releases caught up afterwards.

**Cause.** After a block that left it out, the coordinator offers half as much again as that block's median tip. However often it has lost, it is one block behind a tip that rises faster.
By reading, a stranger who begins at 1 gwei and adds 60% a block gets five blocks of that size for about 1 ether in tips, besides the base fee.

**Why it is open.** No fix has been tried. One to try: let the bump grow with each block in a row that has no delivery at all. That costs gas, and must not set two coordinators
against each other ([coordinator-24](bug-coordinator-24.md)). No fix can beat a stranger who pays more than `max_fee_gwei`.

**Until then.** Releases catch up when the tip stops rising.

**Test.** In a model, a tip that doubles from 2 to 32 gwei makes a release wait 71 s, which is expected to fail. Behind a steady tip the same test requires P5.
