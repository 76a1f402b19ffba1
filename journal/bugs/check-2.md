Status: fixed
Test: make check-promises STORIES=partitions

# The outside check calls a true `stale` false

**Found by** the outside check at 530cbd75. A replica said `stale` 1.09 s after a cut of 85 s had ended, which was true.

**Cause.** `reasonsAreTrue` allows that for only 1 s after a fault.

**Fix.** For 5 s after a cut of 30 s or more, `stale` is allowed while the answer names a block from before the cut's end. A new planted lie says `stale` of later blocks.

**Test.** [outside-runs.md](../outside-runs.md) says whether the story has been played since.
