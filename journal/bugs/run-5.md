Status: fixed
Test: go test ./internal/services/gateway/recovery -count 1 -run 'BackInTheStatement'

# After a recovery, a statement left out paid orders that were requested again

**How it showed.** An independent test of the runbooks restored a backup and sent a paid order again. The final statement's sponsored deposits went from 40 to 0.

**Cause.** An order that the ledger showed as paid was never booked.

**Fix.** For one retention after a recovery, such an order is booked if its block is among those that the database lost.

**Test.** It fails without that. In the original case the statement is now the same as before the loss.

**Cost.** An order that somebody else submitted in those blocks counts too, since the record of who sent it is lost.
