Status: open
Test: go test ./client -count 1 -run '^TestAHandoverBetweenTwoPaymentsIsNotListedInPart$/lags'

# Without a receipt, a node that lags can hide what a successor paid in the handover

**How it shows.** In a second reading of [rpc-62](bug-rpc-62.md), whose fix leaves it and did not cause it. One transaction has a Vault pay a debt and hand over, and the successor pay another.
The nodes refuse its receipt, and a load balancer sends the query for the successor's payments in that block to a node that returns none. The status lists one of the two payouts, and gives no error.
When every query for the successor's logs got none, it gave an error.

**Cause.** That query names the block by number, and its answer is not checked against the successor's count of payments.

**Not fixed.** The client could check that count, or say that it cannot tell for any transaction without a receipt from the handover's block on. Neither was tried.

**Test.** That case is expected to fail.
