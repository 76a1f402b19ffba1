Status: fixed
Test: go test ./internal/tools/payroll -run TestACellThatMayBeTheRest

# `2,500` still paid 2 dollars beside a note of digits

**How it showed.** An independent test of the fixes to payrolls. Another row's note was `4711` or a date.

**Cause.** Any digits made the column one of numbers.

**Fix.** A column that is named or filled as text is never so. Otherwise it takes a number of the same form.

**Test.** It fails with the fix undone. The test has the cases. The original passes on the real programs.

**Cost.** As in [pay-6](pay-6.md).
