Status: fixed
Test: go test ./cmd/trestle -run TestATableIsNotTakenForAListOfReferences

# `cancel --refs-from` cancelled `wage cy|200` as one text, and the row was paid

**Found by** an audit of [courier-4](courier-4.md) and [examiner-2](examiner-2.md), and seen on the real programs.

**Cause.** The command guessed from the cells whether a line was a table's row, and left `|` and pairs of texts alone.

**Fix.** A line with any of a payroll's separators outside quotation marks is refused, with both readings. The guessing is deleted.

**Test.** It fails without the fix.

**Cost.** A reference such as `Smith, Cy` needs quotation marks in the list, as a spreadsheet gives it.
