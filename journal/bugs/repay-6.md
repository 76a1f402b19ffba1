Status: fixed
Test: go test ./internal/tools/payroll -run TestACellThatMayBeTheRest

# Ordinary files were refused as split amounts

**How it showed.** An independent test of the fixes to payrolls. They had `900` before `101` or `180.00`.

**Cause.** The fix of [pay-6](pay-6.md) doubted too much.

**Fix.** A row is whole if its last column is required, or if the joined amount would be over 250,000 and the next column is not one of texts.

**Test.** It fails with the fix undone. The test has the cases. The original passes on the real programs.

**Cost.** None.
