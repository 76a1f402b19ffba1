Status: fixed
Test: go test ./internal/tools/payroll -run TestTheLedgerShowsAChangedReference

# A changed reference was paid again on a machine without the earlier results

**Found by** a second reading of this entry, which had called it a limit because the ledger has only a text's hash. But the ledger also has the recipient and the amount, and a run sends its rows together.

**Fix.** If a file has unpaid rows, and paid ones that no local record shows, the run reads what else the payer sent under texts in the blocks of the paid ones. A text that the file lacks counts as a row that it has lost.
An unpaid row for that recipient then needs `--new-payments`, as in [open-8](open-8.md).

**A wrong first try** read each transaction's receipt, which nodes drop sooner than logs. The look-up of the paid rows has needed those blocks' logs already.

**Test.** It fails without the fix, by both routes.

**Cost.** At most one query for each such block. A payment of another payroll to the same recipient in the same block needs the flag too. What no block shows is [open-8c](open-8c.md).
