Status: fixed
Test: go test ./internal/tools/payroll -run TestBatchesThatTogether

# A payroll of over 500 rows was sent past the daily cap

**How it showed.** An independent test of the clients. Under a cap of 500,000 a run locked 900,000.

**Cause.** Eight batches went at once, and each was judged alone.

**Fix.** `Client.CheckQueue` judges all unpaid rows before the run, and each window before it is sent.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** One more read for each window. A payroll that outlasts the caps is refused whole.
