Status: open
Test: make check-promises STORIES=partitions

# The outside check calls a true `stale` false

**Found by** the outside check at 530cbd75. A replica said `stale` 1.09 s after a cut of 85 s had ended, which was true.

**Cause.** `reasonsAreTrue` allows that for only 1 s after a fault.

**Why it is open.** The fault is the check's, and no change has been made yet. The story fails only in some runs, so it has no test that is expected to fail.
