Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestLogsThatFailForAMomentLoseNoProofOfAnEarlyMint|TestOneGarbledReplyLosesNoProofOfALossThatAGiftMakesUpFor)$'

# One failed or garbled reply turned a pause into an alert, for good

**How it showed.** The monitor raised `suspicious` and never paused, for a large deposit that was minted early in its absence, and
for a drain in the block of a gift. The node had failed for a moment, or garbled one reply.

**Cause.** It tried each proof once, and then moved on.

**Fix.** It raises the alert, and tries again: five times for a loss, and for up to a minute in each pass of the review.

**Test.** All three cases failed before the change.

**Cost.** Where the state is pruned, each suspicious block holds up the older ones for about 4 s. Logs that stay unreadable hold up
a lane's review for a minute.

**Tried against it.** The existing tests of pruned state and of hidden logs, which still raise the alert.
A second reading, which only read the fix, found that both retries are bounded.
