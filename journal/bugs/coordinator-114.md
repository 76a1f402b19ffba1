Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestABatchThatIsDroppedAtTheLastMomentKeepsNoLargeReleaseOut$'

# Under the least burst cap, a batch that a node drops just before a block makes a large release late

**Found by** the simulation. It was what was left of [coordinator-103](coordinator-103.md).

**How it showed.** A near coordinator's only node took every seventh transaction and lost it. A burn of 250,000 had waited 52 s when the history ended.

**Cause.** That release must open a block. A batch that was lost in a block's last second was sent again after it, and took the start of the next. That happened in every block.

**Fix.** For 64 blocks after a lost batch, a coordinator stops 2 s before a block while it has to leave signed work out, as a distant one does. That is time to miss the last batch and send it again.
Having every coordinator stop early had made a small release miss its block with no fault at all.

**Test.** That history, with the burn at each second of a block.

**Cost.** Smaller releases that are signed in those 2 s wait for the next block. A node that never shows its mempool counts as one that loses batches.
The first loss in 64 blocks can still cost the large release one block.
