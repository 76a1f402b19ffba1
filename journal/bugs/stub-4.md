Status: fixed
Test: go test ./internal/tools/payroll -run NotTakenForAPayroll

# A results file could be paid as a payroll

**Found by** an independent reading of the clients. A loop over `*.csv` would pay the rows that had been taken out.

**Cause.** Results have a payroll's columns, and a `removed` line has its amount.

**Fix.** A file that is named as results are is refused.

**Test.** It fails without the fix.

**Cost.** To pay from results on purpose, copy them to another name.
