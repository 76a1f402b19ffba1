Status: fixed
Test: go test ./internal/tools/payroll -run TestARowThatACopyCorrects

# Two payers paid a row whose recipient a copy had corrected

**How it showed.** An independent test of plain use. A gateway held the row, and `--earlier-payer` paid it too.

**Cause.** A line of another results file counted only if its recipient was the row's.

**Fix.** Its reference is enough, if that run is of this payroll or of a payer who is named as earlier.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** None.
