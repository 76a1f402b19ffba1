Status: open
Test: make check-promises STORIES=liars

# The outside check's liars seldom get to tell the lie `halted`

**Found by** the outside check at 530cbd75, in which that lie was never told.

**Cause,** by reading. The clock chooses the lie, and `halted` follows `endless`, which holds each reader until the next turn is over.

**Why it is open.** The fault is the check's, and no change has been made yet. The story fails only in some runs, so it has no test that is expected to fail.
