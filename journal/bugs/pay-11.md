Status: fixed
Test: go test ./internal/tools/payroll -run TestDittoMarks

# Two ditto marks dropped a row

**How it showed.** An independent test of the clients. Of three rows two were paid, with exit 0.

**Cause.** By the rules of CSV, all between two quotation marks is one cell.

**Fix.** A cell that runs over its line, and has an address between separators, is refused.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** None.
