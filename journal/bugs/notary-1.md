Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAFinalOrderThatADeepReorgDropsStillEnds

# A final order that a too-deep reorg dropped stayed `sending` for ever

**Found by** an independent test of the fix of [yard-1c](yard-1c.md). The order never ended, could not be cancelled, and kept its reference from being signed again.

**Cause.** A batch of orders counts as carried once they are final, and only linked batches were ever opened again. So nothing sent the order, let it expire, or asked whether it had been delivered.

**Fix.** When a visit finds an order of a carried batch in no block, the batch goes back to its carrier. An order that the gateway only found paid is not sent, since it may have been cancelled or denied.

**Cost.** One more visit for a batch that becomes carried before a visit has found its orders.
