Status: fixed
Test: go test ./internal/tools/payroll -run TestAReferenceThatWasPaidUncleaned

# An unchanged payroll had other references than 530cbd75 had paid

**How it showed.** An independent test of the fixes to payrolls. A cell had U+FE0F and a space. Without its results it was paid again.

**Cause.** The fix of [pay-12](pay-12.md) changed its clean form.

**Fix.** A row is also looked up as 530cbd75 cleaned it, and a cancellation of either spelling counts.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** One more look-up for such a row.
