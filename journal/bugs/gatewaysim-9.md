Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAFailedOrderThatIsDeliveredAfterADeepReorgIsListed

# An order that failed after too deep a reorg can still be delivered, and is in no list

**Found by** reading, while [gatewaysim-7](gatewaysim-7.md) was fixed, and confirmed by the test. A stranger submits an order, the signers attest it, and the gateway does not see that, for example because it is down.
A reorg that is deeper than a lane waits drops the transaction before the delivery, and the order has expired on the new branch. The gateway fails it. The delivery then runs before the bridge is paused, and the repair lets it stand.

**Cause.** When the order fails, the two ledgers agree, and the attestation is on neither. The failure rests on a block of the new branch, so the check of ends passes it.

**Fix.** Once a repair is final, the leader and `trestle gateway doubts` compare its orphans with all failed and cancelled orders that are stored, and put the like ones in doubt. The state records the repair, so that
an order which an operator has settled is not listed again. No ledger says whose an orphan was, so an older order with the same sender, recipient and amount is listed too.
