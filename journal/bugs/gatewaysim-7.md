Status: open
Test: go test -C lab ./sim/gatewaysim -run Trace -v -seed 2343 (at commit 7545921f; it has no expected-failure test yet)

# A delivered order failed just after too deep a reorg, and was in no list

**Found by** [the gateway's simulation](../gateway-simulation.md), in 1 of about 280 runs with such a reorg and no loss. A stranger submitted an order that screening held, and its recipient was paid.
A reorg of Ashgrove that was deeper than a lane waits dropped the stranger's transaction. About four seconds later, before the repair, the gateway ended the order as `failed` with `order_expired`, and it never listed it.

**Cause,** by reading. `endUnpaid` defers an order while a repair is due, as [till-1](till-1.md) and [doubt-2](doubt-2.md) intend. But `OrphansSince` in `client/orphans.go` looks for such a repair only while an end is paused,
and the pause comes some seconds after the reorg. [doubt-4](doubt-4.md) does not cover it, because the failure rests on a block of the new branch.

**Left to try.** Have `endUnpaid` call `checkRepaired` whether or not an end is paused, as `Orphans` does. Nodes that lag or lack logs would then delay more failures, which has not been measured.
