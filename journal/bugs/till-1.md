Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAnOrderWhoseDeliveryTheGatewayMissed

# A customer's order that was delivered before a repaired reorg was paid again, or failed

**Found by** an independent test of the fix of [yard-1](yard-1.md). One order of 700 dollars paid 1,400. One that expired in the pause was `failed`, though it had paid.

**Cause.** That fix covered only the treasury's batches.

**Fix.** A batch of orders asks the same question after a repair, and before it gives any order up. A payment records the delivery that it was given, so no other gets it.

**Test.** It fails without the fix. The case on the real programs has not been run again.

**Cost.** An order in a batch fails only while both ledgers can be read, and agree. Others who have the order are stopped by [yard-1c](yard-1c.md).
