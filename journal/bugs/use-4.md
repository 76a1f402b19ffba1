Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowInAGatewaysQueueOutlasts|TestARefusedRowThatMayBe'

# A row ended as `failed`, and the gateway then paid it

**How it showed.** An independent test of plain use. Its recipient was refused for a few seconds while it was queued.

**Cause.** Any refusal at the newest block failed a row.

**Fix.** A gateway's row fails only when the gateway says so. One that a transaction or an unanswered request may carry stays `pending`, as does one whose earlier payment a reorg has undone.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** A run can end with exit 3 and a `pending` row.
