# The audit corrects debts by position

## The problem

Version 1 kept one balance for each creditor. To tell whether a forged debt had been paid, the audit replayed that creditor's parked payouts, payments and repairs,
through every earlier Vault. No hash covered those logs, so each search needed its own check, and some grew with the bridge's age.
[Recovery-33](bugs/recovery-33.md), -35, -77, -78 and most of -83 to -91 came from that code.

The Escrow now gives each debt a range in its creditor's line ([books and debts](books-and-debts.md)). The audit had to choose how to use that.

## What was chosen

The audit already reads each unbacked delivery, whose `Parked` log has its range. It follows the `Corrected` logs back for every strike and restoration, and calls
`lineOf` once for each creditor named in either. What should be struck is then a set of positions, and the plan is its difference from what is struck. The sets are
the type that holds entry numbers, so adjacent forgeries become one strike.

A correction's logs must have consecutive indexes, back to the timelock's `Executed`. Otherwise a node could hide a wrong strike by leaving out one log.

| | Before | After |
| --- | --- | --- |
| Code lines of `history`, `audit` and `repair` | 2,862 | 2,580, with the books, wind-downs and the total of claims added |
| Requests for an honest bridge that is a year old | 25 | 20 |
| The same after a theft, and after its repair | 36, 36 | 31, 34 |
| After 3 incidents, and after 13 | 46, 165 | 39, 159 |
| A day after an incident, and two days after | 33, 33 | 70, 49 |
| The same after three incidents | 119, 119 | 155, 136 |
| Logs read during a flood of single deposits | 78 KB | 297 KB |

These come from `go test ./internal/tools/audit -run Scale -v`. The last row is one chunk, which grew from 64 entries to 256. The two rows before it were worse too. The guess was the search
for an entry in the larger chunks. [The review](reviewing-the-monitor-and-the-audit.md) found another cause, and they are now 29 and 117.

## Options that were not built

- **Ask `fateOf` for each forged payout.** That is a call for each payout and not for each creditor. It also gives sums, and a strike needs positions.
- **Check a correction against the ID of its scheduled call.** That hash would cover the ranges. But one call made by hand with unusual padding would leave every later
  audit without a verdict.

## A payout that is made twice

A wrong repair made by hand can rewind a cursor, so that a true payout is repeated and paid.

- **Write it off like a forgery.** This was tried by turning the set-off off. `TestPlansPayExactlyAfterAnyCallsMadeByHand` fails, because the original debt is paid too.
- **Set it off only against the same transfer's debt.** The creditor's other debts would then be paid although it has had that money, which the same test forbids. Not built.
- **Set it off against what was owed at the time,** as before. The line's length at that time is in no log near the payout, so this needs the old search. Not built.
- **Set it off against the creditor's debts until a refill books the loss.** Chosen. The ledger records the end, so nothing is guessed. A creditor who returns the money
  is safe once the admin has refilled. Its cost is that the debt which is struck may be another transfer's, though the creditor's total is exact.

For that reason, and so that it cannot run without its backing, the Vault's plan always ends with a refill.

## A wrong guess

The refill added a request for each past incident, which broke the test's limit of 12. Reading a repair's block time only when needed won that back. The first attempt
used the lane's last delivery in place of that time. On the year-old test bridge, which has an idle lane, 34 requests became 1,033. It was taken back.

## Checks

The random histories of `internal/tools/repair` pass with 600 seeds each. Eight bugs were planted one at a time, and the tests found each: no check of a correction's indexes, no
allowance for rounding, version 1's mints counted, no end to the set-off, no set-off, no second strike after a restoration, a restored forgery forgotten, and a burn matched by its sender.
