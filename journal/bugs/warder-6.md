Status: fixed
Test: go test ./internal/services/gateway/store -run TestAHiddenStatusStopsTheGateway

# On PostgreSQL, a page of zeros hid queued payments, and the gateway went on

**Found by** an independent test that hid the rows of each table in turn, as a page of zeros does even with `data_checksums`.
Without the row that has their statuses, acknowledged payments were never sent, a look-up answered with an empty status, and new payments were accepted. Without a batch, look-ups failed for ever, with no sign of damage.

**Fix.** A payment without its status or its batch, and a queue that is shorter than its tally, count as damage. That stops all replicas.

**Test.** It fails without the fix.

**What stays.** Such a page is noticed only when something looks for a row of it. Nothing looks for an old event, a statement's entry or the reason of a deferred payment, so zeros there still pass: see [warder-7](warder-7.md).
