Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# A copy of old results made their `failed` look new, and the row was paid twice

**Found by** an independent test of the clients. A gateway had failed a row, and then queued it for another file. A key took over with a `cp` of the first results, and both paid.

**Cause.** The fix of [repay-3](repay-3.md) ordered runs by their files' times.

**Fix.** A line that is `pending`, `failed` or `removed` says when it was written, which is after every line that its run has read. A `failed` without that is not believed.

**Test.** It fails without the fix. The original case passes on the real programs.

**Cost.** Results have a new last column.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. Neither results nor the user's word free a row any more, so this fix is deleted.
