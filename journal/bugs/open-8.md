Status: fixed
Test: go test ./internal/tools/payroll -run TestARowWhoseReferenceAndAmountHaveBothChanged

# A row whose reference and amount had both changed was paid again

**Found by** an audit of the manual's limits.

**Cause.** An unpaid row was compared with lost rows only by its amount, or by a like reference.

**Fix.** If a run of this payroll had a row for the same recipient that the file has lost, the new row may correct that one or be another payment. It is refused with both readings, until `--new-payments` chooses.

**Test.** It fails without the fix.

**Cost.** A payroll that keeps its file name needs the flag for each new period, even if every amount differs. What no run can notice is [open-8c](open-8c.md).
