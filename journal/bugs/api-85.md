Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# A retired bridge's API called a burn released whose debt its successor had struck

**How it shows.** In random histories, in a second reading of [outside-16](outside-16.md). A creditor is owed 10 and 20 at a handover. A repair of the successor, made by hand, strikes 10, and the other 20 is paid.
The old index calls both `released`. In those histories the client never showed more than was paid.

**Cause.** Of a successor's logs the index reads only `DebtPaid`, so that a full block cannot stop it ([recovery-34](recovery-34.md)).

**Fix.** If a successor's payment leaves nothing owed, and its payments fall short of what this Vault parked, the index strikes the difference just before it. Those payouts are `voided` with the outcome `unknown`.
It reads nothing more. What this leaves is [api-87](api-87.md).

**Test.** That case, on both databases and in a rebuilt index, which failed without the fix. Then a reorg of it, and a strike that is restored before the payment.

**Cost.** The index's schema is version 9. A payout whose debt the successor restores only after that payment stayed `voided` ([api-97](api-97.md)).

**Tried against it.** By its author: a successor that strikes its own forgery voids nothing, and its full blocks still do not stop the index.

A second reading saw the test fail without the fix, and found api-97. It added part payments along a chain of three successors, on both databases (`TestADebtIsFollowedThroughPartPaymentsAndSuccessors`).
It also ran 200 random histories on SQLite, with part payments, handovers, a successor's own debts and forgeries, wrong strikes and reorgs, but no restorations. None showed more as released than was paid,
or voided a payout without a wrong strike, and a rebuilt index always agreed. An index marked as version 8 is refused on both databases, with the advice to delete it.

**Since the permanent contracts.** The Escrow names the range that it pays, strikes or restores, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
