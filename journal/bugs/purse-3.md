Status: fixed
Test: go test ./internal/tools/payroll -run TestAFileHasOnePayerAndOneDirection

# A payroll ignored `payer` and `direction` if their cells differed

**Found by** an independent test of the clients. A row that said `payouts` was deposited.

**Cause.** Such a column was taken to mean something else.

**Fix.** A column counts if any cell is an address or a direction. Rows that differ from that cell are refused.

**Test.** It fails without the fix.

**Cost.** A file whose `payer` lists customers' addresses must rename that column.
