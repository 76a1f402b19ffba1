Status: limit
Test: go test ./internal/tools/payroll -run TestACellThatMayBeTheRestOfAnAmount

# `900,40` before a column of numbers is 900

**What it takes.** In a file with commas, somebody types 900.40 with a decimal comma and no quotation marks, and leaves out the last cell, whose column holds numbers, such as hours. The row is paid 40 cents short.
`900,5` at the end of a row is likewise 900 with the reference 5. And a row that is cut at its thousands and lacks its reference passes if another row's reference happens to be the next number.

**Why it stays.** Each is byte for byte a row of an ordinary file that a spreadsheet has saved, and has a cell for every column. Refusing them refused such files ([repay-6](repay-6.md)).
