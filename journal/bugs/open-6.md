Status: fixed
Test: go test ./internal/tools/payroll -run TestAReferenceThatMayBeTheRestOfItsAmount

# The row `ADDRESS,2,500` paid 2

**Found by** an audit of [pay-6b](pay-6b.md), and seen on the real programs.

**Cause.** A row was doubted only if it was a whole payment both ways. With the amount joined this one has no reference, so `500` was taken for it.

**Fix.** A reference that could be the thousands or the cents of the amount before it is refused, and the message gives both readings. It counts as a reference if another row has the number before or after it.
Two digits also count if the column has only numbers, of which one cannot be cents.

**Options.** To demand cents in every amount, or a letter in every reference, would refuse what spreadsheets save. To ask for an unbroken count would refuse a file from which a row was removed.

**Test.** It fails without the fix. Four older samples had a row such as `7,007` or `200,101` alone, and now have cents or a second row.

**Cost.** A whole amount of up to 250 before a lone reference of three digits must be written with cents. What is still read as CSV says is [open-6b](open-6b.md).
