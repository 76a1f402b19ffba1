Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestManyDoubtsAreListedInAFewRoundTrips

# Listing a hundred payments in doubt took over a minute through distant nodes

**Found by** [the gateway's simulation](../gateway-simulation.md), in 1 of 500 seeds. After a deep reorg and a recovery, 111 payments were in doubt. Its operator stops a command after a minute, and for minutes no run got as far as settling one.

**Cause.** `trestle gateway doubts` and `settle` asked the ledgers about one batch at a time, and such a payment has a batch of its own.

**Fix.** They ask about 16 batches at once.
