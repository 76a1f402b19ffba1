Status: open
Test: go test ./internal/index -count 1 -run '^TestADebtThatASuccessorHasStruckIsNotCalledOwed$'

# A retired bridge's API calls a burn owed whose debt its successor has struck

**How it shows.** It breaks K5, and is what the fix of [api-85](bug-api-85.md) leaves. A repair of the successor, made by hand, strikes 10 of an inherited debt of 30. Until the rest is paid, the old index calls all of it `owed`.
By reading, it still says `released` if another version's payouts to that creditor make up the payment. A debt that is restored after it is [api-97](bug-api-97.md).

**Cause.** Of a successor's logs the index reads only `DebtPaid` ([recovery-34](bug-recovery-34.md)), so it learns of a strike only from a payment that falls short.

**Fix.** Reading the successor's `DebtVoided` was tried. This case passed, but a successor that struck its own forgery then voided a true payout (`TestASuccessorThatStrikesItsOwnForgeryVoidsNoInheritedDebt`).
To tell the two apart, the index needs the successor's `Parked` logs, in pages, and its rewinds.

**Test.** That case, as an expected failure.
