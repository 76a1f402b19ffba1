Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# A payroll that went back to its first payer was paid by both

**Found by** an independent test of the clients. The second payer ran it again while the first had a transaction pending.

**Cause.** Since [pay-15](pay-15.md), leave to take a row over lasted for ever.

**Fix.** It ends once the earlier payer runs the row again, by the times of [desk-1](desk-1.md).

**Test.** It fails without the fix. The original case passes on the real programs.

**Cost.** None.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. Neither results nor the user's word free a row any more, so this fix is deleted.
