Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestAStandbyStepsInPromptlyAfterFullBlocks$'

# After full blocks, a standby steps in a block late

**How it shows.** In a model at peak, a short block leaves the leader most of a block behind, and it keeps pace from there. It is then lost together with its batches in the mempool, and the oldest releases wait 31 s.
A rival can do the same on purpose. Where the leader's batches stayed in the mempool, the wait was 22 s.

**Cause.** The fix of [coordinator-9](bug-coordinator-9.md) lets such a rival stay a block behind, for 16 blocks after one that had no room for the standby's batches. Without that patience, this test keeps P5.

**What was tried.** P5 has room for about 3 s of it. With that, the two coordinators crowd each other again: 15% were carried twice, and releases waited 34 s with no failure at all. That is worse, so the patience stays.

The fix of [coordinator-18](bug-coordinator-18.md) took 3 s off, by wasting no space at the takeover. In blocks with 11% to spare the wait is now 29 s at most. A passive standby learns of the loss only from the block that
lacks the batches, so it cannot save a release that has waited 6 s at the block before. It would have to keep copies in the mempool below the leader's tip, and cancel and renew them in every block.

A second reading built that, at three quarters of the going tip. It passed this test, and changed no wait in 90 cases of two coordinators. It was not kept, because it helps only if the next block takes that lower tip.
The model's blocks take any, but a block that others fill does not, and there it would only add a cancellation for each batch in each block.

**Until then.** The standby takes over by itself, one block later than usual.

**Tried against it.** A second reading lost the leader at five moments, from 26 s to 110 s after the short block. Each time the longest wait was 34 s, before that fix, and the standby had caught up a minute later. It tried no other fix.
