Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'LostRequestAndALaggingSponsor/lasting'

# The SDK's `pay` never returns for an order that the API has pruned

**Found by** an independent test of the clients.

**How it showed.** It asked 90 times in 45 s, and got a 410 each time.

**Cause.** `pay` took every error for a passing one, where `wait` had a rule.

**Fix.** Both use `rideOut`, which lets only an outage, a void cursor and a 404 pass. A transaction that is pruned, wholly or in part, gives `not_indexed`. So does a 404 that lasts 30 s for a transaction that the ledger shows.

**Cost.** None.
