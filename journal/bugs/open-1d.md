Status: fixed
Test: go test ./internal/tools/payroll -run TestEveryColumnOfEarlierPayersCounts

# A second column of earlier payers, or one named in the plural, was passed over

**Found by** an independent test of [open-1c](open-1c.md), before any release had it.

**How it showed.** A file that had been handed over had the column `earlier_payers`. On a machine with no record, it paid the first payer's row of 10 again, and exited with 0.
A second column `earlier_payer` was passed over too, though the manual's step, "in a new column", leads to one at a second change of payer.

**Cause.** The reader took one column, under one of three spellings.

**Fix.** Every column with that name counts, in the singular or the plural, and with any number that a spreadsheet adds to it.

**Test.** It fails without the fix. The same run on the real programs then paid each row once.

**Cost.** None. A column with any other name is the user's own, so that file names no earlier payer, which is [open-1b](open-1b.md).
