Status: fixed
Test: go test ./internal/services/gateway/store -run TestAnOnwardPaymentIsPrunedOnlyWhileItsLastLedgerIsWatched

# An onward payment was pruned before its last ledger had been checked

**Found by** the review of 0.4.0, by reading. The test reproduced it.

**Cause.** Pruning waited until ends had been compared with the route's own two ledgers. If a third was out of reach for longer than the retention,
an onward payment was deleted, and a reorg there could no longer put it in doubt.

**Fix.** The leader records when each last ledger was last found to have its anchors. Pruning keeps in step with the ledgers that were read in the last
minute, and keeps the onward payments of any other. So a dead route does not stop the pruning of other payments.

**Cost.** One commit every two seconds for each last ledger that has anchors. A payment that was kept stays for another retention.
