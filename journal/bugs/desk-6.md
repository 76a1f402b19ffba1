Status: fixed
Test: go test ./internal/tools/payroll -run TestACellThatMayBeTheRest

# `2500,50` was paid under the reference `50`, and again once it was mended

**Found by** an independent test of the clients. Every row had a decimal comma, and left out its note.

**Cause.** A cut at the cents was doubted only before a column that looked like text.

**Fix.** One that would move the reference is refused, unless the next column numbers the rows, or has a number that cannot be cents.

**Test.** It fails without the fix. The original case passes on the real programs.

**Cost.** A file in which every amount is whole and before one or two digits, with the reference and another cell further right, needs cents in one amount.
