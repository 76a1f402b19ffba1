Status: fixed
Test: go test ./internal/tools/payroll -run LongAfterItLeft

# A retyped reference was paid again, though the results had it as `earlier_payment`

**Found by** an independent test of the clients. The row had left the file, and the machine had no archive of it.

**Cause.** Those lines were left out of the comparison with unpaid rows, and had no amount.

**Fix.** They are compared like any earlier row, and have their amount in `detail`.

**Test.** It fails without the fix.

**Cost.** A file that keeps its name needs `--new-payments` for a recipient and amount that it has ever paid, and not only in the last 90 days.
