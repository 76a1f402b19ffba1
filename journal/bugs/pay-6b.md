Status: fixed
Test: go test ./internal/tools/payroll -run 'TestNoOtherRowMakesASplit|TestASplitAmountIsDoubted'

# An unquoted `2,500` paid 2 dollars if the next column held three digits in other rows

**Found by** an independent reading of the fixes of [pay-6](pay-6.md) and [repay-2](repay-2.md).

**Cause.** Other rows could excuse a row that reads both ways. So could a joined amount over 250,000, even on a bridge that carries more.

**Fix.** Each row is judged alone: it is refused if it is also a whole payment with the two cells joined, within the largest transfer of the bridge that is to pay it.
Other rows can only add doubt. A quotation mark at the comma, or an address in its column further right, shows that there is no cut.

**Test.** The first fails without the fix. 123 saved forms of two ordinary files give the same results as before. An older test's `80,102,Ben`, under `amount,reference,name`, is now expected to be refused: it is also 80,102 dollars with the reference `Ben`.

**Cost.** A whole amount of up to 250 before a cell of three digits must be written `80.00`, unless a reference or an address ends the row.
Three things are still read as CSV says, since refusing them would refuse ordinary files ([repay-6](repay-6.md)): `900,101` where the bridge carries less than that, `2,500` in a row that then has no reference, and `900,40` before a column of numbers.

**Since then.** `2,500` in a row that then has no reference is [refused too](open-6.md). `900,101` over the bridge's largest transfer has one reading. The rest is the open bug [open-6b](open-6b.md).
