# A payroll's rows, across payers

**The problem.** References are per payer, so a copy of a file that another account ran was paid again ([open-1b](bugs/open-1b.md)). The new ends record each row in the transaction that pays it. What remained was what a run should say of a row that somebody else has paid.

| Option | Verdict |
| --- | --- |
| Call it `paid` | Two companies can owe one person the same amount under the reference `1`. The second would be told that it had paid, and the person would be short |
| Refuse the file, as for a payer in its results | A stranger could stop a whole payroll for the price of one row |
| **A result of its own, `paid_by_other`** (chosen) | It is true, the other rows are paid, and the exit code is 3. Naming the account in `earlier_payer` makes it `paid` |

The run follows the other account's transfer, since a refunded deposit leaves its row used. A text derived from the first was considered for that case, and not built: the row ends as `refunded`, and needs a new reference, as the payer's own refunded rows do. It [has been built since](bugs/loose-7.md).

The results name the run's own payer on such a line. Had they named the other account, the next run would have taken it for a second payer of the file.

**The column `payer`** is optional on the new ends, and still binds if it is there. A row that was sent before the move has no record.

**The route** is a column and not only a flag, for the reason that [the payer](one-payer.md) is: every copy of a file must meet the same records. Any text in that column counts, since a misspelt name must not mean the first route. A file has one route.

**A fast row** costs its payer the filler's fee on top, so that the record has the same amount at either speed.

In a test, two keys run one file of 300 rows at the same moment, and each row is paid once.
