Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAFailedPaymentThatADeepReorgPaysIsListed

# A failed payment of the treasury that too deep a reorg paid was in no list

**Found by** [the gateway's simulation](../gateway-simulation.md), in one run of thousands. A batch reverted because Brindle had just refused a recipient. Its link ran without the payment, which then failed.
A reorg that was deeper than a lane waits ran the first transaction before the refusal. The recipient had the money, and the gateway went on saying `failed`. By reading, a payment that a pause left out and that was then cancelled can do the same.

**Cause.** Both transactions have one link, so the chain looks unchanged. [The check of ends](../payments-in-doubt.md) covers failed orders since [doubt-4](doubt-4.md), but the treasury's failures recorded no block,
and a queued payment did not record that it was ever in a batch.

**Fix.** No gateway can stop a signed transaction from running again after such a reorg, but it can list the payment. Before a batch gives a payment back, the leader stores the payment's reference and the source's final block in `gateway_returns`,
a new table of schema 13. A later failure or cancellation takes that block as its `AsOf`, so the check of ends treats it as it does an order's. The list looks the payment up under each reference that it has had.
The simulation's `isUnlisted` now covers the treasury. Without the fix, the test's list is empty.

**Bounds.** A payment that a recovery or the release 47ddc915 gave back has no such row, and doubt-4 gives it a bound. One that was sent again is [gatewaysim-8](gatewaysim-8.md).
