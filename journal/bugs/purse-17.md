Status: fixed
Test: go test ./internal/tools/payroll -run TestACancellationHidesNoPayment

# A payroll said `cancelled` for a row that another account had paid

**Found by** the review of 0.4.0, on the real programs. A cancelled a row, and B paid it from a copy. A's results said "to pay it, give it a new one", and after that advice a row of 900 had paid 1,800.

**Cause.** The state of the payer's own reference hid the row's payer.

**Fix.** [The one judge](../one-judge.md) puts what has been paid first, and the search of [a-row-is-its-reference](../a-row-is-its-reference.md) covers cancelled and refunded rows too. The advice is gone even where nobody has paid yet,
since a cancellation is how a row is handed over. `paid_by_other` and `conflict` no longer advise a new reference either. It costs no gas.
