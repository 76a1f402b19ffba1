Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestDebtsAreCorrectedAcrossMoves$'

# After a move, a node that left out a payment made a wrong void look right

**How it showed.** A successor paid a forged debt that it had inherited, and a call made by hand voided as much of a later, true debt. Through a node that left out the `DebtPaid`, the audit said "Sound".

**Cause.** The creditor's logs were checked against the state back to the start of the voided debt, but were then read back to the deployment. The fix of [recovery-83](recovery-83.md) covers only a Vault's own forgeries.

**Fix.** Those payments are now found by their links from the state, and not by a search.

**Test.** Ten histories with moves, with each parked payout and each payment hidden in turn. Three failed without the fix.

**Cost.** For each void of an inherited forgery, up to a request for each payment to that creditor. The search back to the deployment is gone.

**Tried against it.** The histories in [recovery-83](recovery-83.md), by its author and in a second reading, which saw the test fail without the fix and found nothing.

**Since then.** A move now keeps the Escrow and its lines of debts, so no debt is inherited and no predecessor is reconciled. The code above is gone, and the test named at the top checks the outcome ([debts by position](../debts-by-position.md)).
