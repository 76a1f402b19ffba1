Status: fixed
Test: go test ./internal/tools/payroll -run TestTheResultsKeepARemovedRow

# Two payers paid a queued row that one run had left out

**How it showed.** An independent test of plain use. Another machine had the latest results, and paid it with `--earlier-payer`.

**Cause.** The results had only the rows that the file had now.

**Fix.** They keep a pending row as `removed` until the ledger shows its reference as used.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** A new kind of line in the results.
