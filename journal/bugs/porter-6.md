Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestADeniedOrderStaysWithheldThroughALoss

# A recovery forgot that screening had denied an order

**Found by** an independent test of the recovery. The order was screened anew, and paid.

**Cause.** Only a cancellation gave an order a second note.

**Fix.** A denial does too. The two fates are swapped by a bit of the request's hash that is not logged, so the public note does not tell a denial from a cancellation.

**Test.** It fails without the fix. The original case now passes.

**Cost.** About 840 gas for each denied order.
