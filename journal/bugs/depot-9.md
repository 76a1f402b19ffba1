Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run '^TestNoEndRestsOnThePrimaryAlone$'

# `succeeded` went back to `delivered` after a failover

**Found by** an independent test of the gateway's database.

**How it showed.** The synchronous standby was away, the primary was lost, and the standby was promoted. A payment that had been shown as `succeeded` was `delivered` for half a second.

**Cause.** A commit is visible before the standby has it, and a read waited for the standby only if its status was on no ledger.

**Fix.** Every read that shows an end waits: a payment, a list, a repeated request and a statement's items.

**Cost.** Such a read commits on PostgreSQL, and gets 503 while the standby is away. `BenchmarkGetOfAnEndWithAStandby` went from 1.6 to 5.5 ms, as medians of three alternating runs on a busy machine.
