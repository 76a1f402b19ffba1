Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'ADumpOfAnOlderSchema'

# A dump from before an upgrade could not be recovered after `pg_restore --clean`

**How it showed.** An independent test of the gateway's fixes got `relation "gateway_keys" already exists` from `gateway recover`.

**Cause.** Such a restore leaves the tables that the dump lacks, and the migrations created them again.

**Fix.** A migration drops them first, and marks the database as a copy.

**Test.** It fails on the code before the fix, and the original case now passes.

**Cost.** None.
