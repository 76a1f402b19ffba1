Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestTwoCoordinatorsDoNotCrowdEachOtherOutOfFullBlocks$'

# In full blocks, two coordinators crowded each other out

**How it showed.** At 2,000 transfers a second each way, one short block made the standby take over. Both then sent until the traffic ended, and 31% of the entries were carried twice.

**Cause.** The copies kept the blocks full, so whichever coordinator stepped down found work undone and took over again. One that was passed over for the other also outbid it.

**Fix.** A coordinator does not outbid a rival that keeps the backlog from growing. On stepping down in full blocks, it cancels its batches, and for 16 blocks lets such a rival stay a block behind.

**Test.** A model of blocks with 11% to 50% to spare, after a short one. Under 3% are carried twice, no wait exceeds 21 s, and the tip does not rise. It fails without the cancelling and the
patience. The run on twelve machines was not repeated.

**Cost.** Each cancellation is an empty transaction. If the rival dies while it is a block behind, the oldest releases wait a third block, up to 38 s ([coordinator-19](coordinator-19.md)). When blocks stay too small for the traffic,
P5 cannot hold, and [the tips crept up](coordinator-15.md).

**Tried against it.** A second reading tried other short blocks, lost either coordinator at five moments, and added slow rivals. Two healthy coordinators kept every wait under 24 s, but carried up to 13% twice after a block with no room at all.
The rest found [coordinator-18](coordinator-18.md) and [coordinator-19](coordinator-19.md).
