Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestNoLaneIsLateIfARivalSpoilsTheBlockOfALargeRelease$'

# Cancelling the batches that made way delays releases beside a rival

**How it showed.** A second reading of the fix of [coordinator-95](coordinator-95.md) played 24 histories under the least burst cap, in which a rival opens one block in four with two checkpoints.
Lane 1's longest wait grew by over 2 s in seven, at worst from 23 s to 52 s, and lane 2's in three. Neither fell by that much in any.

**Cause.** The rival spends the room of the large release, which reverts. The leftover batches then follow on from the rival's, and used to do their work. With that fix they had been cancelled.

**Fix.** That fix is undone, since the old bug costs only gas and these were delays.

**Test.** It fails at 31efa20.

**Cost.** coordinator-95 is open again. In 24 histories with lost requests, 266 batches revert in place of 6.

**Since.** `makeWay` is gone. The test above now guards the same outcome.
