Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAReceiverOfTwoReplicasEndsWithTheTrueEvents$'

# Replicas gave different IDs to the events of a block that came back

**How it showed.** The manual admitted it: after a block was replaced and then restored, a replica that had seen that gave its
events new IDs. A receiver of both replicas would count them twice.

**Cause.** The ID covered how often this index had seen the block come back, so that a receiver would not drop the restored
events.

**Fix.** The ID covers only the block's hash. A receiver keeps void events, and they stand again when they are repeated or listed.

**Test.** It compares the receiver's events, with their IDs, to those of a rebuilt index. It fails without the `blocks` events. It
was not run against the old IDs, because the old receiver's rules went with them.

It plays two seeds, and 40 passed when it was written.

**Cost.** None beyond api-2.

**Tried against it.** `TestAReceiverThatFollowsTheManualKeepsEveryEventThroughReorgs` goes back and forth between two branches. A
second reading made the ID cover how many of the index's reorgs had parted at the block, and the test failed for both seeds.
