Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAPaymentThatADeepReorgPaysInTwoBatchesIsListed

# A payment that too deep a reorg made twice was in no list

**Found by** reading, while [gatewaysim-6](gatewaysim-6.md) was fixed, and confirmed by the test. A batch reverted because Brindle refused a recipient, and its link ran without the payment. The refusal was lifted, and a second batch made the payment.
A reorg that was deeper than a lane waits dropped the refusal, so both batches paid. The recipient had the money twice, and the list of doubts was empty.

**Cause.** The payment has a new reference in each batch, and the check of ends looked only at the last. That transaction was where it had been.

**Fix.** An end is in doubt too if the reorg has dropped the block by which an earlier batch gave the payment back. The list names each transaction that has made it.

**Bounds.** The second payment is listed, and not prevented: both transactions were signed before the reorg, which is outside the fault model. A payment that is still queued is [not sent again](known-118.md).
A payment with a `ledger_reference` has the same reference in each batch, so a ledger makes it once. The bounds of gatewaysim-6 hold here too.
