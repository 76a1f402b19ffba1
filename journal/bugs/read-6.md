Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^(TestNothingIsHiddenWhenADatabaseGetsItsOwnDiskBack)$'

# After PostgreSQL came up empty and then got its own disk back, the API denied transfers

**Found by** an independent test of the API and its readers.

**How it showed.** A current replica gave a 404, a short list and a wrong statement.

**Cause.** The search filters in memory were dropped only if the database had fewer commits than before. The true index had more than the rebuilt one, whose filters then hid its segments.

**Fix.** Any newest block that the process did not write is a loss. The database also gets a random name when it is created and after each loss, which every snapshot and commit checks.
An index that has no such name opens as it is.

**Test.** It fails without the fix. The original case, on the real programs, failed before the fix and passes with it.

**Cost.** One more row in the query that begins each snapshot.
