Status: open
Test: go test -C lab -tags known ./known -run TestAPrunedFillIsFinal

# The API shows a pruned fill as never final, in transaction zero

**Found by** an independent tester of 0.4.0.

**How it shows.** A deposit that a reorg dropped, and that was sent again after the `retention`, is `repaid` and final with such a fill.

**Cause.** The index prunes a fill that is still open, and `gather` puts an empty one in its place.

**The fix to try,** which has not been attempted yet. Keep open fills.
