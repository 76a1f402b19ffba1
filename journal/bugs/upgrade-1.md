Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run '^TestAMigrationThatWaitsForABackupLetsOlderReplicasWrite$'

# A migration during `pg_dump` stalled the older replicas

**Found by** reading the migrations.

**How it showed.** With the lock that a dump holds on a table, each start of the new release stopped all writes for 10 s, and then failed with a bare timeout.

**Cause.** `ALTER TABLE` waited for the dump while it held the writers' lock.

**Fix.** A migration waits 100 ms for a table. It tries ten times, a second apart, and then names the cause.

**Cost.** None.
