Status: fixed
Test: make check-promises STORIES=upheaval

# The outside check wants `DEEP_REORG` where the manual says `forgery`

**Found by** the outside check at 530cbd75. The lost entries were minted only after the reorg, so the monitor rightly reported a forgery, and paused in 1.4 s.

**Cause.** `monitorPauses` accepts only `DEEP_REORG` in that story.

**Fix.** If no lost entry stood consumed at the reorg, a `FORGERY` that names a later delivery of one counts too. A new planted lie blames an honest delivery.

**Test.** [outside-runs.md](../outside-runs.md) says whether the story has been played since.
