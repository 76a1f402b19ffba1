Status: fixed
Test: go test ./internal/tools/payroll -run TestACellThatMayBeTheRest

# `2500,50` was still paid under the reference `50` beside invoice numbers

**Found by** an independent test of the fixes to the clients.

**Cause.** The fix of [desk-6](desk-6.md) let another row's number excuse the row.

**Fix.** In the column of references, only a count of the rows does.

**Test.** It fails without the fix. The original case passes on the real programs.

**Cost.** A whole amount before a reference of one or two digits, with another cell after that, must otherwise be written with cents.
