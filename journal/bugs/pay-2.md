Status: fixed
Test: go test ./internal/tools/payroll -run TestARowThatWasPaidInstantly

# A payroll paid a reference that the gateway had paid instantly

**How it showed.** An independent test of the clients. A row of 900 paid 1,800, with exit 0.

**Cause.** An instant payment uses Brindle's references, and a payroll of deposits looked only at Ashgrove's.

**Fix.** It looks up each unpaid row on both ledgers. [gate-1](gate-1.md) has the gateway's half.

**Test.** It fails with the fix undone. It covers both routes. The original case passes on the real programs.

**Cost.** The second look-up, which [known-2](known-2.md) times.
