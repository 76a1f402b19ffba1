Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestTheChainGoesOnAfterAReorgHasMovedABatchToBeforeItsPlan

# After too deep a reorg, the treasury sent nothing more on that ledger

**Found by** [the gateway's simulation](../gateway-simulation.md), in 3 of its first 40 runs with such a reorg. The log said "a batch has run: the node lacks the log" for ever, also under a new leader. On Brindle no cancellation could end either.

**Cause.** That of [proctor-1](proctor-1.md), in the running gateway. The chain searched for a batch's link from the block that was final when the batch was planned, and the reorg had moved the batch to an earlier one.

**Fix.** If the search passes a link, the chain follows the later links back to it, and stops trusting that bound for the batches that are open.

**Test.** It fails without the fix.

**Cost.** One read of the later links, after such a reorg or when a node leaves out a log.
