Status: open
Test: make check-promises STORIES=upheaval

# The outside check wants `DEEP_REORG` where the manual says `forgery`

**Found by** the outside check at 530cbd75. The lost entries were minted only after the reorg, so the monitor rightly reported a forgery, and paused in 1.4 s.

**Cause.** `monitorPauses` accepts only `DEEP_REORG` in that story.

**Why it is open.** The fault is the check's, and no change has been made yet. The story fails only in some runs, so it has no test that is expected to fail.
