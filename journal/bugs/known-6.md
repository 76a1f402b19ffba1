Status: open
Test: go test ./client ./internal/tools/repair -run 'AddUpToWhatArrived|WhichOfTwoEqualBurns'

# In a wind-down, `paid_out` can be a millionth low

**Found by** a reading of docs/limits.md.

**How it showed.** At a ratio of two thirds, two burns of one dollar to one account went in one delivery. Each showed 0.666666, and 1.333333 arrived. It is never too high, and nobody gets less than their share.

**Cause.** The Escrow rounds once for each row of a delivery's table, and the readers once for each payout.

**Why it is open.** The bridge's events do not say what a row was sent. If the token refuses a row's sum, the Vault pays its entries one by one, rounds each, and logs the same events.
So no rule over those events is right in both cases. The fix belongs in the next contracts, which should round each entry. Without that, the client and the index would both have to read the token's logs and the
whole of every delivery, and the index would need a new schema. That was not tried.

**A repair and two equal burns.** That was listed with it, and is no bug. A burn's entry has no owner, so the Vault's inbox is the same whichever of the two it paid, and after the reorg no ledger shows which.
It also makes no difference: a burn never returns to its owner, and the recipient gets one payment for each. The second test plays both histories, and finds the same inbox and the right balances.
