Status: fixed
Test: go test ./internal/tools/payroll -run 'TestARowThatWaitsInAnotherMachinesMempool|TestARowPassesToAnotherPayer'

# A payroll was paid again from another account and machine

**How it showed.** The list of limits described it. With the fix undone, the first test accepts a copy whose row is 66,000 transfers back.

**Cause.** A partial search counted as a whole one. `--earlier-payer-stopped` was believed against any evidence.

**Fix.** The search covers every transfer, version 1's too, and is checked against each lane's count. Where it cannot, the API is asked, or else a new row is refused until a column `payer` or `--no-other-payer` settles it. The flag no longer counts against a pending transaction, or for a gateway's row that is not on record as failed.

**Test.** Each fails with the fix undone. On the real programs, a copy behind 66,500 transfers was refused. So was one behind a node without logs, whose payer the API then named.

**Cost.** Unpaid rows are looked up in both directions, so a dry run of 10,000 takes 3.3 s in place of 1.9 (medians of three, in turn). A run reads up to 1,000,000 transfers in each direction, and beyond that needs one of the three. Nothing can find a row that waits in another machine's mempool or gateway, since no ledger shows it.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. The search and its flags are deleted. For a copy with a changed column, see [open-1b](open-1b.md).
