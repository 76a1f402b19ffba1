Status: fixed
Test: go test ./internal/tools/payroll -run TestAPayerThatGetsItsPayrollBack

# A payer that got its payroll back was told that it had run it as burns

**Found by** an independent test of the clients.

**Cause.** Results name an earlier payer in both directions, and each line counted as another payer.

**Fix.** The present payer's other direction counts only if it has had rows.

**Test.** It fails without the fix. The original case passes on the real programs.

**Cost.** None.
