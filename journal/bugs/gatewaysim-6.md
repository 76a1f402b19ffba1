Status: open
Test: go test ./internal/services/gateway/treasury -run TestAFailedPaymentThatADeepReorgPaysIsListed

# A failed payment of the treasury that too deep a reorg pays is in no list

**Found by** [the gateway's simulation](../gateway-simulation.md), in one run of thousands. A batch reverted because Brindle had just refused a recipient. Its link ran without the payment, which then failed.
A reorg that was deeper than a lane waits ran the first transaction before the refusal. The recipient has the money, and the gateway goes on saying `failed`. By reading, a payment that a pause left out and that was then cancelled can do the same.

**Cause.** Both transactions have one link, so the chain looks unchanged. [The check of ends](../payments-in-doubt.md) covers failed orders since [doubt-4](doubt-4.md), but the treasury's failures record no block,
and a queued payment does not record that it was ever in a batch.

**Left to try.** No gateway can stop a signed transaction from running again after such a reorg, but it can list the payment. When a batch gives a payment back, record the final block in which its link ran, and give that to the payment's end as `AsOf`.
`DoubtGivenUp` and the list assume an order, and would need the payment's reference. `isUnlisted` in the simulation should then cover the treasury.
