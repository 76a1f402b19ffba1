Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# The column `payer` hid a payer who had stood in

**How it showed.** An independent test of the fixes to payrolls. The named account paid the file again, 66,500 transfers later.

**Cause.** The column skipped the search.

**Fix.** The search always runs. The column and `--no-other-payer` only settle one that was not whole.

**Test.** It fails with the fix undone. The test has the case. The original passes on the real programs.

**Cost.** The search.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. So nobody stands in without changing the column, and the search is deleted. See [open-1b](open-1b.md).
