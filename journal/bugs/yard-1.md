Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestADeliveryThatTheGatewayMissedIsNotRepeatedAfterARepair

# A payment that was delivered while the gateway was down was paid again after a repaired reorg

**Found by** an independent test of the gateway. One request for 700 dollars paid 1,400.

**Cause.** The fix of [ops-2](ops-2.md) asked the database whether a dropped payment had been delivered, and took "I did not see it" for "no". So did `gateway recover`.
A dropped batch of burns could also give way to an empty one in the pause, which queued its payments again.

**Fix.** Before any of those three, the gateway reads what the repair rewound and did not void. It gives those deliveries to the dropped payments in the order of its chain, and ends each as `voided`, with `void_paid` or `void_owed`.
Until the repair, it queues none of those payments again.

**What it left** is in [till-1](till-1.md), [till-2](till-2.md) and [yard-1b](yard-1b.md).

**Test.** All three cases fail without the fix.

**Cost.** With such a batch open, a recovery waits for the repair.

The case that first showed it now passes on the real programs.

**Since then.** The gateway no longer gives a delivery to a payment. Every dropped payment that is like one is [in doubt](../payments-in-doubt.md) until an operator settles it.
