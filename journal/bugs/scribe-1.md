Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAnInstantPaymentThatWasDroppedAfterItSucceeded

# An instant payment that a deep reorg erased stayed `succeeded`, and was never made

**Found by** an independent run under faults. A reorg of Brindle dropped it together with a released payout. In the repair's pause its batch ran empty, and its recipient had nothing. A recovery did the same.

**Cause.** A member that had ended was never queued again. That is right for a transfer whose delivery stands on the other ledger, and an instant payment has none.

**Fix.** Once final blocks show that its batch ran without it, or never can run, such a payment goes back to its queue.

**Test.** Both cases fail without the fix. The original case now passes.

**Cost.** After a reorg that is deeper than a lane waits, `succeeded` is taken back, and said again with the new transaction. A payment that has been pruned by then is not made again.
If the old batch can still run, it is sent as it was, and the payment goes on naming the dropped transaction.
