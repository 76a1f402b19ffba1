# A payroll's row is its reference

**The problem.** The contracts have two records. `References` knows a payer's text, whatever it paid and however it was sent, but only for that payer. `Rows` knows all payers, but only a text, recipient and amount
together, and only if they were sent as a row. A second account thus paid again after a corrected amount ([known-101](bugs/known-101.md): 1,850 for 950), after a payment by hand ([purse-20](bugs/purse-20.md): 1,800 for 900),
and on ends without `Rows` ([open-1b](bugs/open-1b.md)). The contracts of 0.4.0 stay in service, so the fix had to hold on them.

| Option | Verdict |
| --- | --- |
| Key `Rows` by text and recipient | Right for amounts, races included. It takes a move, and does not see a corrected recipient or a payment by hand |
| Require `payer` in every file | The contracts then decide, in the least code. It refuses every file that follows 0.4.0's manual, and misses a changed column |
| Have the first run write `payer` into the file | Copies from before that run lack it, and the command would rewrite a spreadsheet's file |
| Ask `Rows` about each amount that the recipient's token transfers show | It misses transfers on their way and payments by hand, and its cost grows with the ledger's age |
| Search the logs, as 0.3.0 did | Beyond its bound it took "did not look" for "not paid", which is [why it was deleted](one-payer.md) |
| **Search, and require `payer` where the search cannot reach** (chosen) | A file that follows the manual works while that is safe, and is otherwise told which column to add |

Only the last was built.

**The search decides nothing.** It yields accounts, and `References` then says what each has done with the row. So a log that a reorg drops does no harm, and the look-up that follows other payers is the one that was there.
Each `Queued` log names the block of its lane's last one. The search therefore skips idle times, and knows when a node has left a log out. It reads the new blocks again before each 4,000 rows.

**Another amount is a `conflict` for that row alone.** Refusing the file would let a stranger stop a payroll for one dollar. Another recipient is no evidence, since two companies may both number their rows from 1. It has two readings,
and the column `payer` says which is meant.

## A file's date

A changed reference and next month's payroll look alike, and so do a copy and next month's file with last month's references. Both differ only in time. So a file has a date, five days ago unless `--new-since` gives one.
A like payment after it, or a payment of the reference before it, is refused with both readings. The review had proposed a column `period`. No ledger would record it, so it would only have switched the check off, for good.
Five days lets weekly wages pass when a holiday moves them. No users' files were at hand to choose by.

## Cost

No gas. A run with unpaid rows reads up to 100,000 transfers of each ledger, and as many of its payer's. A bridge that is busy passes that bound soon, and every file there needs a `payer`.

These are wall times on the lab's ledgers with 1 s blocks, on five cores of a busy machine, with the releases in turn.

| Run | 0.4.0 | With the search |
| --- | --- | --- |
| `--dry-run` of one row, on a new bridge | 0.12, 0.13 and 0.27 s | 0.20, 0.20 and 0.23 s |
| The same after 10,000 transfers | 0.36, 0.41 and 0.44 s | 0.48, 0.49 and 0.56 s |
| The same after 120,000 | 1.8, 1.8 and 1.9 s | 2.9, 3.0 and 3.1 s, and it asks for a `payer` |
| Paying 15,000 rows | 38.7 and 41.6 s | 38.8 and 43.4 s |

A file of 10,000 rows without a `payer`, which 0.4.0 had begun when it was killed, was finished with each row paid once.

What stays open is [known-101b](bugs/known-101b.md) and [open-8d](bugs/open-8d.md).

## Checks that changed

| Check | Change |
| --- | --- |
| `TestARowThatAnotherAccountHasPaidIsNotPaidAgain` | It required that a row of 6 is paid beside another account's 7, which is known-101. It now requires `conflict` |
| `TestARowThatAGatewayOnceFoundPaidElsewhereIsNotTriedAgain` | The search now finds that payment first. The test puts it out of reach, so that the stored reason is still tried |
| Two tests that pay "next month" at once | Their next month now comes after the file's date. One also requires the refusal before it |
