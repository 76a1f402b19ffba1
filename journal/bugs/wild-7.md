Status: fixed
Test: go test ./internal/tools/payroll -run TestNothingInAHeaderHidesAColumn

# A second byte order mark sent a payroll to another ledger

**Found by** the review of 0.4.0, on the real programs. A file's first column was `route`, and a script had left two marks before it. The file said `cedar`, and 250 was paid on Brindle.

**Cause.** A column's name was compared after trimming spaces only, and nothing says that an optional column was passed over.

**Fix.** An optional column is any whose Latin letters spell its name. That also covers a mark that was read as Windows-1252, a colon, and a stray byte.
A required column may differ only by what cannot be seen, since `amount €` must not be paid in dollars.

The same mistake hid four more things. A second column `route` was passed over, and so were a payer or a direction with an invisible character, a payer that lacks a digit,
and a direction such as `burns`. The first two now count, and the others are refused.

The script now ends in a refusal, since its reference lacks the route's name. A copy with that name pays 250 on Cedar.

**Cost.** A column such as `Route #` that means something else must be renamed, as `Route` had to be.
