Status: fixed
Test: go test ./internal/tools/payroll -run TestARunOf530cbd75

# A cancelled row of 530cbd75 was paid after the retention

**How it showed.** An independent test of the fixes to payrolls. The unchanged file paid it, with exit 0.

**Cause.** A pruned payment was taken for a free reference.

**Fix.** The gateway's 410 says that it was cancelled, and the row stays so.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** None.
