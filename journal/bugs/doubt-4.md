Status: open
Test: go test ./internal/services/gateway/treasury -run TestAFailedOrderThatADeepReorgLetsBePaidIsListed

# A failed order that a deep reorg lets be paid is in no list

**Found by** the same simulation as [doubt-1](doubt-1.md). A customer's order has failed or been cancelled, because a final block used its reference in another way. A reorg that is deeper than a lane waits drops that block,
and somebody else who holds the signed order submits it before a repair. The customer's money moves as she signed, and the gateway goes on saying that it was not paid. The treasury's payments cannot do that, since nobody else holds them.

**Cause.** [The check of ends](../payments-in-doubt.md) compares those that name a transaction. A failure names none, and records no block.

**Left to try.** No fix has been built. A failure's event would have to record the final block that it rests on, and a payment that is in no batch would need a way to be in doubt.
