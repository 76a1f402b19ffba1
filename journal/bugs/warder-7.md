Status: open
Test: go test ./internal/services/gateway/store -run TestAHiddenEventIsMissed

# On PostgreSQL, a page of zeros among events, statements' entries or deferrals goes unnoticed

**Found by** the same test as [warder-6](warder-6.md). PostgreSQL takes a page of zeros for an empty one, even with `data_checksums`. Only the newest event is compared with the state, so readers and webhooks skip the hidden ones.
By reading, a statement then lacks the hidden entries, and a deferred payment whose row is hidden stays queued. No key pays twice. SQLite's checksums notice such a page.

**Left to try.** No fix has been built. Each row of events could name the number of the one before it, and the state's tally of deferred payments could be compared with their rows.
A scan of the tables for pages of zeros would cover them all, but needs `pageinspect`, and a crash can leave such pages in a sound database.
