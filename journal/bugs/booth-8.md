Status: open
Test: go test -C lab -tags known ./known -run TestAFastDepositToTheTreasuryIsBookedAsItArrives

# A fast deposit to the treasury is booked whole

**Found by** an independent tester of 0.4.0.

**How it shows.** `received` is 1,000 and `outside` is -0.5, where the treasury got 999.5.

**Cause.** `book` in `statement/sum.go` takes the whole amount, at the filler's repayment.

**The fix to try,** which has not been attempted yet. Give an entry the fill's block and amount.
