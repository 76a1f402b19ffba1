Status: fixed
Test: go test ./internal/services/gateway/intake -run TestAFillersFeeOnTopCountsTowardsTheLargestPayment

# A fast row took more than `max_amount` from the treasury

**Found by** an independent tester of 0.4.0.

**How it showed.** A row of 10,000 that offered fillers 1% took 10,101.01 under a limit of 10,000.

**Cause.** A row's fee goes on top of its amount. The day's limit counted both, and `max_amount` only the amount.

**Fix.** Both compare what the treasury pays.
