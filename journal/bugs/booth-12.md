Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAFilledPaymentInDoubtIsNotSettledAsUnpaid

# `settle unpaid` paid a recipient again whom a filler had paid

**Found by** the review of 0.4.0, as lead-1, and an independent tester. `ledgers_show` said "in no block", the operator settled the payment as unpaid, and the recipient had 199.90.

**Cause.** Neither the list of doubts nor the settlement looked at fills.

**Fix.** Both ask the destination about each fast payment that no block has. The list names the fill, and `unpaid` is refused. A shallow reorg no longer leads to such a doubt, but a database of 0.4.0 can have one.
