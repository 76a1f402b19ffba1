Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestADroppedBatchLeavesOutNoDeliveredPayment

# A dropped batch ran again without a delivered payment, which was then paid twice

**Found by** an independent test of the fix of [yard-1](yard-1.md). The reorg had also dropped the treasury's top-up. One request for 700 dollars paid 1,400.

**Cause.** Only one of the ways in which a batch loses payments asked whether they had been delivered.

**Fix.** A payment that any batch has left out goes back to its queue only after that question, since [yard-1b](yard-1b.md).

**Test.** It fails without the fix. The case on the real programs has not been run again.

**Cost.** During an incident, such a payment waits for the repair.
