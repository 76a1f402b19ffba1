Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAFailedOrderThatADeepReorgLetsBePaidIsListed

# A failed order that a deep reorg let be paid was in no list

**Found by** the same simulation as [doubt-1](doubt-1.md). A customer's order has failed or been cancelled, because a final block was past its deadline or used its reference in another way. A reorg that is deeper than a lane waits drops that block,
and somebody else who holds the signed order submits it before a repair. The customer's money moves as she signed, and the gateway went on saying that it was not paid. The same could happen to a payment of the treasury that had been in a batch, which is [gatewaysim-6](gatewaysim-6.md).

**Cause.** [The check of ends](../payments-in-doubt.md) compared those that name a transaction. A failure names none, and recorded no block.

**Fix.** The event of such an end records its ledger's newest final block. If that block is dropped, the order is in doubt, whatever the ledger shows, since it may be paid later. It keeps its status, and is not pruned.
It can be settled once its transfer has ended or it has expired.

**Options.** Listing every failure after the last checkpoint that stands needs no block. But a failure can rest on a later block than any checkpoint has, and an interrupted check would forget that it had to list them.
Asking the ledger whether it was paid misses an order that is submitted after the check.

**Test.** It was an expected failure before the fix. It now covers an order that is paid and one that expires.

**What stays.** An order that 47ddc915 gave up, or whose end a recovery brought back from its note, has no block on record. If a reorg as deep as a lane waits reaches back to before that upgrade or loss, it is not listed. The runbook says to look those up.
