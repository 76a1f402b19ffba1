Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestTwinsKeepPaceInNearlyFullBlocksAboveACrowd$'

# A standby's cheap copies made releases fall further and further behind

**How it showed.** The fix of [coordinator-19](coordinator-19.md) caused it, and it needs no attacker. In a model, blocks hold a twelfth more than the releases, and others fill the rest at the going tip.
With two coordinators 100 ms from their nodes, the longest wait was 50 s after 24 blocks and 66 s after 40. At 560b19e it stayed at 37 s. It breaks T1.

**Cause.** The copies that a standby sent at each head while the leader was behind: without them alone, the wait is 37 s again. How they cost the leader its space was not traced.

**Fix.** That fix is undone. It saved 4 s or so once, after the loss of a leader, and only in blocks that took a low tip.

**Test.** That case for 32 blocks, in which a release waited 56 s with the copies. Its limit is 40 s, since the first 37 are [coordinator-63](coordinator-63.md).

**Cost.** coordinator-19 is again open in every market. The real run that cleared [outside-13](outside-13.md) had the copies, and was not repeated.

**Tried against it.** Blocks with a twelfth and a sixth to spare, at two distances, for 40 blocks. No wait passed 37 s, where 560b19e has up to 48 s. In 17 more cases of twins, no wait was over 5 s longer than at 560b19e. Above a crowd the highest tip was 4.3 gwei, against 1.7 in that case then.
A second reading put the copies back at b957878, and the test failed with 56 s. **It passes if they are put back in the present code**, which has since changed its tips ([coordinator-63](coordinator-63.md)), so it now guards the pace, and not the undoing.
Five more markets ran for 48 blocks: less and more room, three coordinators, up to 300 ms from their nodes, and crowds at 5 and 20 gwei. No wait passed 25 s, with the copies or without.
