Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'TakeFewRoundTrips'

# After its receiver's outage, a webhook never sent again

**How it showed.** An independent test of the gateway put PostgreSQL 20 ms away, and took the receiver down for 90 s. It then heard of 0 of 900 payments.

**Cause.** A round read one batch in each round trip, within 10 s, and never became smaller.

**Fix.** Events and lists read all their batches in one round trip. A round covers at most 1,000 commits.

**Test.** With a round trip for each batch it counts 128, where 12 are allowed. In the original case the receiver now catches up.

**Cost.** A round may be shorter.
