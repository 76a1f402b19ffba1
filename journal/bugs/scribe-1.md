Status: fixed
Test: go test ./internal/services/gateway/treasury -run 'TestAnInstantPaymentThatWasDroppedAfterItSucceeded|TestAnErasedPaymentWhoseBatch|TestEveryEndFromAForkOn'

# An instant payment that a deep reorg erased stayed `succeeded`, and was never made

**Found by** an independent run under faults. A reorg of Brindle dropped it together with a released payout. In the repair's pause its batch ran empty, and its recipient had nothing. A recovery did the same.

**Cause.** A member that had ended was never queued again. That is right for a transfer whose delivery stands on the other ledger, and an instant payment has none.

**First fix.** Such a payment went back to its queue. That took back an end, missed a payment that had been pruned, and left one naming its dropped transaction if its batch ran again.

**Fix.** It keeps its end, and is [in doubt](../payments-in-doubt.md) until an operator settles it. A new payment then makes it good, or it gets the transaction in which its batch ran again.

**Test.** Each fails without the fix.

**Cost.** The recipient waits for a person. If the reorg reaches past the retention, the list says that it cannot name the older payments.
