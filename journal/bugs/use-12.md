Status: fixed
Test: go test ./internal/tools/payroll -run TestWhatAGatewayHasSpent

# A payroll's check of funds left out the gateway's queue

**How it showed.** An independent test of plain use. One of two rows was paid.

**Cause.** Only the ledger's balance was read.

**Fix.** What the gateway has queued is taken off, as in [pay-10](pay-10.md).

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** One more request.
