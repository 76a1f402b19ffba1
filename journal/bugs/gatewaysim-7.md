Status: open
Test: go test -C lab ./sim/gatewaysim -run Trace -v -seed 2343 (at commit 7545921f; it has no expected-failure test yet)

# A delivered order failed just after too deep a reorg, and was in no list

**Found by** [the gateway's simulation](../gateway-simulation.md), in 1 of about 280 runs with such a reorg and no loss. A stranger submitted an order that screening held, and its recipient was paid.
A reorg of Ashgrove that was deeper than a lane waits dropped the stranger's transaction. About four seconds later, before the repair, the gateway ended the order as `failed` with `order_expired`, and it never listed it.

**Cause.** Not traced. `endUnpaid` should have deferred the order while a repair was due, as [till-1](till-1.md) and [doubt-2](doubt-2.md) intend, so `OrphansSince` probably did not yet report one.
The replicas had three nodes each, 150 ms away at most. [doubt-4](doubt-4.md) does not cover it, because the failure rests on a block of the new branch.

**Left to try.** Find why no repair seemed due. Or list every order that was given up between a fork and its repair, and that is like one of the repair's orphans.
