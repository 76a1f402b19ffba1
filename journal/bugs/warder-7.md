Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestAHiddenEventIsMissed|TestHiddenRowsOfStatementsEventsAndDeferralsAreMissed'

# On PostgreSQL, a page of zeros among events, statements' entries or deferrals went unnoticed

**Found by** the same test as [warder-6](warder-6.md). PostgreSQL takes a page of zeros for an empty one, even with `data_checksums`. Only the newest event was compared with the state, so readers and webhooks skipped the hidden ones.
A statement lacked the hidden entries, and a deferred payment whose row was hidden stayed queued. No key paid twice.

**Fix.** Each row of events or entries names the one before it, and a reader that finds a gap stops the gateway. Pruning compares the tally of deferred payments with their rows.

**Test.** The first was an expected failure before the fix.

What stayed was [warder-7b](warder-7b.md), whose fix replaced the chain of entries.
