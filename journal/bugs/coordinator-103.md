Status: fixed
Test: go test -C lab ./sim -count 1 -run '^(TestNoReleaseIsLateAtTheMaxFeeDespiteRestarts|TestADroppedBatchIsSentAgainBeforeItsBlock)$'

# At the max fee, a large release is late after restarts or lost sends

**Found by** the simulation. It was what was left of [coordinator-100](coordinator-100.md) and [coordinator-102](coordinator-102.md).

**How it showed.** Under the least burst cap, with the base fee at 85% of `max_fee_gwei` and a distant coordinator that restarted, a burn of 250,000 waited 35 s. If its node dropped every seventh transaction, it waited for minutes.

**Cause.** That release must open a block. A new process took the age of its first head for an error of its clock, and so sent small batches after the block was due, which took the start of the next.
It also planned its first batch before it had read all the lanes. A dropped batch showed only at the next head, with those behind it still pending.

**Fix.** One head says nothing of the clock. While signed work is left out, a new or distant process stops up to 2 s before the block is due. A new one waits up to 2 s for the lanes that it is reading.
The nodes are asked once a second whether they still have the batches.

**Test.** Ten histories, of which six fail without this fix and that of [coordinator-104](coordinator-104.md). In 60 more, with restarts every 17 to 31 s, no release of any lane waited 30 s.

**Cost.** Smaller releases that are signed in those 2 s wait for the next block. Each Ashgrove node gets one more request a second.

**Left.** [coordinator-114](coordinator-114.md). A missed slot, which P5 excludes, still adds its 12 s to a wait of up to two blocks. With every seventh missed, the longest was 43 s.
