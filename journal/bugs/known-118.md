Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAQueuedPaymentThatADeepReorgHasMadeIsNotSentAgain

# After too deep a reorg, the gateway sent a queued payment that the reorg had already made

**Found by** the review of 0.4.0, in the bounds of [gatewaysim-8](gatewaysim-8.md), and reproduced by the test. A batch ran without a payment, which went back to its queue. A reorg that was deeper than a lane waits
let that batch pay it. The gateway sent it again under a new number, and listed it only afterwards.

**Cause.** Only the check of ends looked at a payment's earlier references.

**Fix.** Each plan of the treasury looks them up first. A payment that one of them has made is put in doubt, and the list shows that transfer. It costs one read of the database for each plan, and a request only for payments that have come back.

**Bounds.** The reorg is beyond the fault model, and nothing stops what was signed before it, or before the nodes show it. So a payment whose second batch is sealed by then is still made twice, and a failed or cancelled one can still be made.
The gateway lists both. An onward transfer whose second leg such a reorg undoes is part of its route's shortfall.
