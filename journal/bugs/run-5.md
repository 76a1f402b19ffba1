Status: fixed
Test: go test ./internal/services/gateway/recovery -count 1 -run 'BackInTheStatement|AnothersOrderIsInNoStatement'

# After a recovery, a statement left out paid orders that were requested again

**How it showed.** An independent test of the runbooks restored a backup and sent a paid order again. The final statement's sponsored deposits went from 40 to 0.

**Cause.** An order that the ledger showed as paid was never booked.

**First fix.** Such an order was booked if its block was among those that the database lost. So one that somebody else had submitted in those blocks counted too.

**Fix.** It is booked if the sponsor's own key sent the paying transaction, which the ledger shows. The statement also says that it is incomplete ([steward-7](steward-7.md)).

**Test.** The first fails without any fix, and the second with the first fix.

**Cost.** An order is left out if the nodes have forgotten its transaction, or the sponsor's key has been replaced since.
