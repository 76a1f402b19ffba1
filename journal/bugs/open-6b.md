Status: fixed
Test: go test ./internal/tools/payroll -run TestNoCutAmountIsPaidShort

# `900,40` before a column of numbers was 900

**What it takes.** In a file with commas, somebody types an amount with a comma and no quotation marks, and also leaves a cell out of that row, so that it has as many as the header.

| Row | Pays | If |
| --- | --- | --- |
| `900,40` | 900 | the next column holds numbers, such as hours or references |
| `900,5` without a reference | 900 | no reference is a word |
| `2,500` without a reference | 2 | another row has the reference 499 or 501 |

**Attempt.** Each is byte for byte a row that a spreadsheet saves from an ordinary file, so a reader must refuse both or read both. To price that, 224 ordinary files were made from four kinds of amount, seven of reference, four layouts and two lengths.

| Rule | Ordinary files refused |
| --- | --- |
| 47ddc915 | 14 |
| With [open-6](open-6.md) | 21. The seven more have whole amounts, and references of two or three digits with gaps |
| With [open-6c](open-6c.md) too, which is today's | 21 |
| Refuse every whole amount before one to three digits that could be its rest | 80 |

The last closes this bug, and was at first rejected because it refuses over a third of those files, among them most that number their rows from 1.
The review of 0.4.0 pointed out that such a refusal is true and names its cause, and lacked only a way for the author to answer.

**Fix.** That rule, with no exception. A row is judged by itself, so the hints from other rows, the column's name and the bridge's largest transfer are deleted,
about 110 lines. A file whose column is named `plain_amount` has said that no amount has a comma. That is a header and no flag, so that every copy reads the same.

**Test.** It was an expected failure. Sixteen samples that other rows used to excuse must now be refused.

**Cost.** Such files need one word changed. No file with cents in every amount, or with other separators, is refused. A whole amount before four or more digits,
such as an invoice's number, is still read as two cells if the row is as wide as the header.
