Status: open
Test: go test -C lab -tags known ./known -run TestAFinalStatementStaysWhenAFilledDepositComesBack

# A final statement changes when a filled deposit comes back

**Found by** an independent tester of 0.4.0.

**How it shows.** `in_flight` 100 became `delivered` 100 in a booked period, and the refund was under `outside`. A second tester found it as tally-3.

**Cause.** `filled` in `payment/transfer.go` makes the earlier fill the payment's destination, and the entry is dated by that.

**The fix to try,** which has not been attempted yet. Date the end by the refund's block, and book the refund.
