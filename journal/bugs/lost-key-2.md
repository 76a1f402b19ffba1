Status: fixed
Test: go test ./internal/services/gateway/store -run TestARecoveryOfOneRouteClosesTheLimitsOnAll

# A recovery of one route leaves the daily limits open on the others

**Found by** reading. A daily limit spans routes, but each route recorded for itself that it was closed. After `trestle gateway recover --route brindle`, an API key could spend again on Cedar what the database had lost of its spending on Brindle.

**Fix.** A recovery closes the limits on every route of the database, and `--open-limits` opens them on all.
