Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# A payroll missed an earlier payer's transaction that was sent during its question

**Found by** reading the code. The earlier payer sent a row while `Pay the unpaid rows?` waited, and the run began all the same.

**Cause.** The run judged its rows again after the answer, but with what the nodes had shown of that account before the question.

**Fix.** It asks the nodes again.

**Test.** It fails without the fix.

**Cost.** A few more requests for each earlier payer.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. Neither results nor the user's word free a row any more, so this fix is deleted.
