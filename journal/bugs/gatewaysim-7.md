Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestADeliveredOrderDoesNotFailBetweenADeepReorgAndThePause

# A delivered order failed just after too deep a reorg, and was in no list

**Found by** [the gateway's simulation](../gateway-simulation.md), in 1 of about 280 runs with such a reorg and no loss (seed 2343 at commit 7545921f). A stranger submitted an order that screening held, and its recipient was paid.
A reorg of Ashgrove that was deeper than a lane waits dropped the stranger's transaction. About four seconds later, before the repair, the gateway ended the order as `failed` with `order_expired`, and it never listed it.

**Cause.** `endUnpaid` defers an order while a repair is due, as [till-1](till-1.md) and [doubt-2](doubt-2.md) intend. But `OrphansSince` in `client/orphans.go` looked for such a repair only while an end was paused,
and the pause comes some seconds after the reorg. [doubt-4](doubt-4.md) did not cover it, because the failure rests on a block of the new branch.

**Fix.** `OrphansSince` always compares what one ledger has carried out with what the other has sent. The order waits for the repair, and is then in doubt. Without the fix the test gets `failed`.

**Cost.** An order does not fail while the nodes of either ledger lag, and a recovery waits for a repair that is due even if nobody has paused the bridge.

A delivery that runs only after the order has failed is [gatewaysim-9](gatewaysim-9.md), which is open.
