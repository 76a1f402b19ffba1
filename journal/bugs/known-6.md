Status: fixed
Test: go test ./internal/engine/following ./internal/tools/repair -run 'AddUpToWhatArrived|WhichOfTwoEqualBurns' && scripts/forge test --match-test WhatItIsDeliveredWith

# In a wind-down, `paid_out` can be a millionth low

**Found by** a reading of docs/limits.md.

**How it showed.** At a ratio of two thirds, two burns of one dollar to one account went in one delivery. Each showed 0.666666, and 1.333333 arrived. It is never too high, and nobody gets less than their share.

**Cause.** The Escrow rounds once for each row of a delivery's table, and the readers once for each payout.

**Fix.** The Escrow is permanent, so the Vault lowers what is due to each row, until its share is exactly the sum of its entries' shares. The readers are unchanged.

**Cost.** A move, before which the old Vault still rounds by rows. A recipient gets up to a millionth less for each payout, which stays in the Escrow.

**A repair and two equal burns.** That was listed with it, and is no bug. A burn's entry has no owner, so the Vault's inbox is the same whichever of the two it paid, and after the reorg no ledger shows which.
It also makes no difference: a burn never returns to its owner, and the recipient gets one payment for each. The second test plays both histories, and finds the same inbox and the right balances.
