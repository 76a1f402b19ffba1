Status: open
Test: go test ./internal/services/coordinator -count 1 -run '^TestOneDearBlockDoesNotSetTheTipForLong$'

# One dear block sets the tip of releases for 16, where they take over half of blocks that stay full

**How it shows.** The fix of [coordinator-63](coordinator-63.md) caused it. In a model, others take one block at 50 gwei, and then fill the rest of each at half a gwei. Releases tip 56 gwei or more for 16 blocks,
and pay 54 ether in 40, against 15 to 17 before that fix. After a block at 300 gwei they pay 300, against 88 to 98. Where they take a third of a block, the cost is about what it was. No release is late, and only gas is lost.
By reading, a block's producer can cause it cheaply, since it gets its own tips back.

**Cause.** The floor follows the median tip down. If releases take over half of a block, that is their own, and hides that the crowd has gone.

**Why it is open.** By reading, a shorter floor loses a block each time that it ends under a crowd that has stayed, which was coordinator-63, and made releases late.

One fix was tried in the model: the floor followed the tenth percentile of a block's tips down, instead of the median. This test then passed, as did the package's others, and in 60 random histories the tips fell by a quarter.
It was not kept. One of those went from 23 s to 29 s, and 24 cases of a dear block that keeps returning paid 8% more. It also needs a second percentile from every client of a node, with the checks of [coordinator-73](coordinator-73.md).

**Until then.** `max_fee_gwei` bounds the cost. A restart forgets the floor.

**Test.** The case at 50 gwei. The tip must be back under 2 gwei in the seventh block, which is expected to fail.

**With [the smaller policy](../simple-fees.md).** Ending the floor 20 s after releases catch up passed this test, but made 2 of 100 random histories late that had been on time. It was not kept.
