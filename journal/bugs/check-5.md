Status: fixed
Test: make check-promises STORIES=liars

# The outside check's liars seldom get to tell the lie `halted`

**Found by** the outside check at 530cbd75, in which that lie was never told.

**Cause,** by reading. The clock chooses the lie, and `halted` follows `endless`, which holds each reader until the next turn is over.

**Fix.** A lie's turn also lasts for at least eight replies, so none can be skipped. The verdict is unchanged.

**Test.** The story was played once afterwards, and passed.
