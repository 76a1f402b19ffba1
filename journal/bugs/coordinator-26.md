Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestAStrangerWhoFillsOneBlockDoesNotGetTheNext$'

# A stranger who filled one block had a lone coordinator give up the next

**How it showed.** In a second reading of [coordinator-18](coordinator-18.md), in a model with one coordinator. A stranger delivered three fifths of a block's releases, and filled the rest of that block.
Doing so in every other block, it let 37% of the traffic through, and releases waited over three minutes. Without the rules of that fix they waited 16 s.

**Cause.** The coordinator gave way to any rival that had done half of the work, and did so again however often the rival had let it down.

**Fix.** A coordinator that can keep up does not give way to a rival that has not kept pace, if the block before had room for the traffic. If a rival to which it gave way does under three quarters as much
in the block that brings the coordinator back, it gives way to nobody for 64 blocks.

**Test.** Three patterns of full blocks. Before the fix it failed on the first, with a wait of 84 s.

**Cost.** Short blocks can make two coordinators distrust each other for those 64 blocks. With twins in blocks that held 94% of the traffic on average, the longest wait rose from 36 s to 54 s.

**Tried against it.** 90 cases of two coordinators at several paces, with one or four short blocks, and 3,000 simulated seeds from 83,000,000. What was left is [coordinator-27](coordinator-27.md).
A further reading played nine patterns against one coordinator and two. Two full blocks in every three also held releases up, which the fix of coordinator-27 cures.
