Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestBatchesFitSmallBlocks

# A batch over the block's gas limit stopped all of the treasury's deposits

**Found by** an independent test of the gateway. The gateway still said that it was ready.

**Cause.** Linked batches were sized by a constant. Readiness looked only at the reason of a queue, which was empty.

**Fix.** Batches are planned for the block's limit, or for less once a node has refused one for its gas. One that is sealed already goes without what does not fit. A stall shows in an empty queue too.

**Test.** It fails without the fix. No test covers the lower cap of a node, or readiness with an empty queue.

**Cost.** More transactions where blocks are small.

The case that first showed it now passes on the real programs.
