Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# `--earlier-payer-stopped` believed an old `failed`

**How it showed.** An independent test of the fixes to payrolls. Another file had since queued the row again, and both payers paid it.

**Cause.** The file's own results were taken for the latest.

**Fix.** A failure counts only if no other results have the row as pending later, or under another payment.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** None.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. Neither results nor the user's word free a row any more, so this fix is deleted.
