Status: fixed
Test: go test ./internal/tools/payroll ./internal/services/gateway/statement -run WindDown

# A payroll and a statement said that 1,000 was paid, though 754.90 arrived

**How it showed.** An independent test of the admin's commands. A payroll of burns met a wind-down, and exited 0.

**Cause.** Both ignored `paid_out`.

**Fix.** The row is `reduced`, with the amount, and the run exits 3. A refund's detail has its share. A statement has `loss`, and its lines `paid_out`.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** A new result, and a new last column of the export.
