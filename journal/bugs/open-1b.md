Status: limit
Test: go test ./internal/tools/payroll -run TestAnotherPayerIsRefusedUnlessTheFirstIsNamed

# A copy of a payroll that names another payer is paid again on a machine with no record of the first

**What it takes.** Somebody changes the column `payer` or `direction` of a file that has been run, against the manual, or adds the column with the wrong account to a file that 47ddc915 began. The new run has neither the file's results nor that machine's archive.

**Why it stays.** That copy is the same bytes as another company's own payroll with equal rows, and the ends keep references by payer. The deleted search found the first payer only if its transfer was in a block and among the last 1,000,000.
The same account's other direction is still found, by its references. Only ends that record a row across all payers can close the rest.
