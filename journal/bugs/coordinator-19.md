Status: limit
Test: go test ./internal/services/coordinator -count 1 -run '^TestAStandbyStepsInPromptly(AfterFullBlocks|AboveACrowd)$'

# After full blocks, a standby stepped in a block late

**The fix below is undone**. It helped only in some markets, and caused [coordinator-60](coordinator-60.md), which is worse. The rest describes that attempt.

**How it showed.** In a model at peak, a short block leaves the leader most of a block behind, and it keeps pace from there. It is then lost together with its batches in the mempool, and the oldest releases wait 31 s.
A rival can do the same on purpose. Where the leader's batches stayed in the mempool, the wait was 22 s.

**Cause.** The fix of [coordinator-9](coordinator-9.md) lets such a rival stay a block behind, for 16 blocks after one that had no room for the standby's batches. Without that patience, this test keeps P5.

**Fix.** A passive standby learns of the loss only from the block that lacks the batches, which is too late for a release that had waited 6 s at the block before. So during that patience, if the backlog at a head
is three eighths of a block's traffic or more, the standby sends it once, at the lower tip of [coordinator-41](coordinator-41.md). A leader that fills the block comes first, and the copies are cancelled at the next head. If one succeeds, the standby takes over.

**Test.** It passed with the fix.

**Cost.** While the leader is that far behind, each block has an empty transaction for each copy, or its revert. A review once rejected such copies for that cost, when they were of all the work.

**What is left.** The copies help only if the block takes their tip, 70% or 75% of the going one. In a second reading, others filled it at 80% or 95%, and the old 31 s returned. At 60% the wait was 23 s.
The case of 80% is the expected failure. `TestAStandbyStepsInPromptlyAfterFullBlocks` passed, and fails without the fix. Copies at the going tip would take a working leader's space, by reading, and were not tried.

**Tried against it.** The leader was lost at four moments, after two kinds of short block, with 3% and 12% to spare, at two distances. The longest wait fell from 32 s to 27 s, and none rose. Of 52 other runs, of strangers,
twins and slow rivals, one changed: twins in blocks that are too small delivered 2% less, at a lower tip. For these runs the model sent a group in one round trip. Nothing was played on real processes.

Two other fixes failed. With only 3 s of patience, 15% were carried twice, and releases waited 34 s with no failure at all. With copies of all the work in all 16 blocks, up to 42% were carried twice.

The rules of [coordinator-63](coordinator-63.md) keep a leader from falling behind a crowd, so this is rarer: none of 108 losses of the leader in full blocks was late. They do not change these two cases, in which blocks have no room
to catch up at any tip. The releases are then already too old to lose a block, and a standby can learn of the loss only from that block.

**What is left is a limit.** Blocks had no room for the backlog at any tip, and a standby learns of the loss only from the next block. The tests require that releases are at most one block late, and catch up.
