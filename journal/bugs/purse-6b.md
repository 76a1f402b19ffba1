Status: open
Test: go test ./internal/tools/payroll -run TestExpectedFailureARowWithoutAnyRecordIsNotResentAfterARepair

# After a deep reorg, a payroll without results or archive pays a lost row again

**Found by** a review of the fix of [purse-6](purse-6.md).

**How it shows.** A row is paid with a key, and a reorg deeper than its lane removes the deposit after the mint. The file is then run without its results, on another machine or after the archive's 90 days.

**Why it is open.** The source ledger has forgotten the reference, and the destination never had it. Nothing that the run can read tells the row from a new one. The destination would have to record references, which changes the contracts and was not tried. [clerk-1](clerk-1.md) covers the runs that have a record, even of a row that stayed `pending`. A `pending` line of 530cbd75 is no such record.

**Until then.** Keep a payroll's results with it.
