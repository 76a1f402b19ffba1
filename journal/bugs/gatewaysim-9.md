Status: open
Test: go test ./internal/services/gateway/treasury -run TestAFailedOrderThatIsDeliveredAfterADeepReorgIsListed

# An order that failed after too deep a reorg can still be delivered, and is in no list

**Found by** reading, while [gatewaysim-7](gatewaysim-7.md) was fixed, and confirmed by the test. A stranger submits an order, the signers attest it, and the gateway does not see that, for example because it is down.
A reorg that is deeper than a lane waits drops the transaction before the delivery, and the order has expired on the new branch. The gateway fails it. The delivery then runs before the bridge is paused, and the repair lets it stand.

**Cause.** When the order fails, the two ledgers agree, and the attestation is on neither. The failure rests on a block of the new branch, so the check of ends passes it.

**Left to try.** After each repair, compare its orphans with the orders that were given up since its fork, and put the like ones in doubt. The store has no index from a sender, recipient and amount to such orders, so it would read the events.
