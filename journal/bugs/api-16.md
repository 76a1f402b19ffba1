Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestOneIndexCarriesOnAcrossMoves$'

# A retired bridge's API said `owed` after its successor had paid

**How it showed.** The manual admitted it. Neither API ever showed such a payout as released, and no event announced it.

**Cause.** The index read only its own Vault's logs.

**Fix.** Once the Vault is retired, the index also reads the `DebtPaid` logs of every Vault that has followed it.

**Test.** It fails without that query.

**Cost.** One more query and a few calls for each block, on a retired bridge only.

**Tried against it.** A replica that follows the move, one that misses it, and a rebuild. A second reading hid the payment's log,
and the payout stayed `owed`. The successors' `Parked`, `DebtPaid` and `DebtVoided` logs must now add up to what the last of them
owes, and the test covers that.
Another reading of these totals found that the successor's debt came from one node, which [api-24](api-24.md) fixes.

**Since the permanent contracts.** Debts stay in the Escrow, and one index follows every end ([the index on those contracts](../index-by-ranges.md)).
