Status: fixed
Test: go test ./internal/tools/payroll -run TestARowThatACopyCorrects

# Another payer's file for other people was refused

**How it showed.** An independent test of the fixes to payrolls. Both numbered their rows alike, and one amount was equal.

**Cause.** The fix of [use-1](use-1.md) took a reference with its amount for the same payroll.

**Fix.** That part is undone.

**Test.** It fails with the fix undone. The test has the case. The original passes on the real programs.

**Cost.** None.
