Status: open
Test: go test ./internal/index -count 1 -run '^TestADebtThatASuccessorHasStruckIsNotCalledReleased$'

# A retired bridge's API calls a burn released whose debt its successor has struck

**How it shows.** In random histories, in a second reading of [outside-16](bug-outside-16.md). A creditor is owed 10 and 20 at a handover. A repair of the successor, made by hand, strikes 10, and the other 20 is paid.
The old index calls both `released`. In those histories the client never showed more than was paid.

**Cause.** Of a successor's logs the index reads only `DebtPaid`, so that a full block cannot stop it ([recovery-34](bug-recovery-34.md)).

**Fix.** None was tried. By reading, `DebtVoided` is not enough: a sound repair that strikes the successor's own forgeries would void the old payouts. It needs that creditor's `Parked` logs and the rewinds too.

**Test.** That case, as an expected failure.
