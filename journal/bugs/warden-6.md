Status: open
Test: go test ./internal/services/gateway/treasury -run TestTheTreasurysAndCustomersDepositsCountAgainstTheCapsTogether

# A gateway's own deposits and its customers' can pass the daily cap together

**Found by** an independent test of the fix of [abacus-1](abacus-1.md). With room for one deposit of 250,000, the treasury's and a customer's went into one block. The second can only be refunded, as if two strangers had raced.

**Cause.** Each queue counts only its own batches that are in no block.

**Left to try.** No fix has been built. Both queues are sealed at the same moment before a block, so they must share their pending amounts and also take turns from the check to the seal.
