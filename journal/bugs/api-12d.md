Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestADatabaseThatCameBackEmptyIsRebuilt$'

# A database that came back empty was never rebuilt

**How it showed.** PostgreSQL came back empty under a running replica, which answered 503 until it was restarted.

**Cause.** The schema was made only at the start.

**Fix.** After a write fails, the store makes the schema again if it is missing, and reloads what the database has.

**Test.** It fails without that, and also checks that nothing is denied meanwhile.

**Cost.** None.

**Tried against it.** A database that comes back old is api-3. A second reading read the fix and ran its test, and tried nothing
else.
A further reading made a deposit while the database was empty, and two reorgs during the rebuild. The first deposit was never denied, and the list ended with both.
