Status: fixed
Test: go test ./internal/tools/payroll -run TestARunThatIsGoingDoesNotResendAFinalRow

# A payroll that ran during a deep reorg forgot that its row was minted

**Found by** an independent test of the clients. After the repair, the same command paid the row again.

**Cause.** A `sent` row that the ledger lost became `pending` even if it had been final, and the results were replaced.

**Fix.** Every look applies the rule of [clerk-1](clerk-1.md), so the row is `unknown` at once.

**Test.** It fails without the fix.

**Cost.** A final row that such a reorg removes before it is minted is `unknown` too, and is not sent again.
