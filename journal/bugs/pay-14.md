Status: fixed
Test: go test ./internal/tools/payroll -run TestBatchesAreAsSmall

# A payroll of 500 rows never ended on a ledger with smaller transactions

**How it showed.** An independent test of the clients. With a limit of 10,000,000 gas, it said `still trying` until its timeout.

**Cause.** The node's refusal was taken for a passing one.

**Fix.** `SendBatch` returns `ErrTooLarge`, and a payroll halves that batch.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** A refused transaction for each halving.
