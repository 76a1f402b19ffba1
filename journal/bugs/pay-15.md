Status: fixed
Test: go test ./internal/tools/payroll -run TestAStoppedRunThatTookOver

# A stopped run with `--earlier-payer` was refused when it was run again

**How it showed.** An independent test of the clients. The refusal named a direction that the account had never used.

**Cause.** The lines that keep an earlier payer on record counted as runs of it in both directions.

**Fix.** Only rows count as runs. A row that a run was allowed to take over from that payer is not doubted again.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** None.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. A cancellation stays true, so a stopped run needs no record of its leave.
