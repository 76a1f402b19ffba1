Status: open
Test: go test ./internal/tools/payroll -run TestNoCutAmountIsPaidShort

# `900,40` before a column of numbers is 900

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

The last closes this bug, but refuses over a third of those files, among them most that number their rows from 1. Ordinary files must be read, so it was not chosen. No file with cents in every amount, or with words for references and no hours, was refused by any rule.

**Way out.** Write amounts with a point and cents, or save the file from a spreadsheet, which quotes them.

**Second reading.** The test shows the bug. The attempt is real, and the reason is sound. A second run of the 224 files gave 21 and 80 again. The files are generated, so the share that real users would meet is unknown, and the 80 comes from a formula, not from a build.
