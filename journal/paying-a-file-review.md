# Reviewing `trestle pay`

The ledger pays a reference once for each payer, so a row can be paid twice only under another payer or another reference. [The first design](paying-a-file.md)
left three such cases to warnings. Each finding below has a test that failed before its fix.

| Finding | Fix |
| --- | --- |
| A copy in another folder was paid again by another account, if the ledger's recent transfers did not show the first | Each machine archives its runs for 90 days |
| Two copies, two accounts: one waited at the question while the other paid. Three rows made six payments | The checks run again after the answer, under one lock with the writing of the record |
| `--earlier-payer` paid rows that the earlier payer had in a mempool | They are refused until it has paid or cancelled them, or `--earlier-payer-stopped` is given |
| A changed reference gave a warning, which `--yes` passed. In a copy it gave nothing | It is refused without `--new-payments`, in copies too |
| Amounts that a spreadsheet had formatted in a results file were read as zero, which hid changed references | They are read as a payroll's are |
| In a typed file whose rows leave out a last column, `1,250.00` without quotation marks was read as 1 | A possible split is refused in any file with short rows |
| A run that ended with a refund exited 1, "run it again", where the manual says 3. A script would never stop | It exits 3 |

## What was not done

- **Waiting for an earlier payer's rows to expire.** A transaction has no deadline, so the results file cannot know when that is.
- **Asking the API for other senders.** The client's file names no API, and an API prunes. An optional flag would be left out by the same person who left the results behind.
  So a copy on another machine, without its results and past the ledger's recent transfers, is still paid by another account. The manual says so.
- **Comparing amounts with every archived run.** Each month's payroll would then need `--new-payments`, and the flag would end up in every script.
- **A faster first look-up.** Seven eighths of it is for twins, without which a dry run could call a paid row unpaid. A million rows take about four minutes
  to look up, and about 500 full blocks to send, so the look-up is not what a user waits for.

## Tests

The test that counted a warning for a changed reference now demands a refusal. The sample that had `7,50` under the columns `amount` and `note`, beside a short row,
is ambiguous. It is now two samples, one with full rows and one with a note in words.

The payout service's replaced tests are as strict as the old ones. Each payout is still counted singly at its destination, and a repeat would also change the sum at its source.
The deleted test's two claims, that a deposit's reference still pays a burn and that altered payouts fail, are asserted in the one that remains.
