Status: fixed
Test: go test ./internal/tools/payroll -run TestAFailedRowThatWasPaid

# A row that was paid under a new reference was paid again under its first

**How it showed.** An independent test of the fixes to payrolls. The file was exported again without the edit.

**Cause.** A row that any run had had was excused from the check of references.

**Fix.** Only one that the file's own results have as pending is.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** None.
