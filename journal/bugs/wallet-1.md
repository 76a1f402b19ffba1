Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# A payroll that went back to its first payer on another machine could be paid by both

**Found by** a reading of the fix of [desk-3](desk-3.md). The second payer ran the file again while the first had the row's transaction pending, as it has after a reorg.

**Cause.** Leave to take a row over ended only if this machine had the first payer's later results.

**Fix.** That leave does not count while the nodes show a pending transaction of the earlier payer.

**Test.** It fails without the fix.

**Cost.** A run with `--earlier-payer` always asks the nodes about that account. A resumed one is refused while that account has any transaction pending, as the first run is.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. Neither results nor the user's word free a row any more, so this fix is deleted.
