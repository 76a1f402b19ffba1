Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^(TestSilentConnectionsAreReplaced)$'

# The API hung on silent connections to PostgreSQL, and logged nothing

**Found by** an independent test of the API and its readers.

**Cause.** No background use of the index had a deadline.

**Fix.** Every transaction runs under `database.Watch`, which ends it after 15 s without an answer and replaces all connections. The limit is for one statement, since a transaction can be as large as a block.
It doubles after each such end, so a statement that is only slow still finishes. The server ends a write that was abandoned after 60 s, which frees its locks.

**Test.** It fails without the fix. The original case, on the real programs, failed before the fix and passes with it. The replica was current again 31 s after the failover.

**Cost.** One more round trip in each write to PostgreSQL.
