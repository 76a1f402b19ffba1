Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# A run that went on made its old `failed` look new, and the row was paid twice

**Found by** an independent test of the fixes to the clients. Another file had queued the row again meanwhile.

**Cause.** The fix of [desk-1](desk-1.md) stamped a failed row anew at each save.

**Fix.** A failure has the time at which its run began.

**Test.** It fails without the fix. The original case passes on the real programs.

**Cost.** None.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. Neither results nor the user's word free a row any more, so this fix is deleted.
