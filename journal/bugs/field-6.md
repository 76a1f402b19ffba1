Status: fixed
Test: go test ./internal/services/api/index ./internal/services/gateway/store

# With a publication of all tables, the API stops at its first reorg

**Found by** an independent test that ran `CREATE PUBLICATION … FOR ALL TABLES`, as change-capture tools do. After a reorg of one block the API answered 503, with SQLSTATE 55000.

**Cause.** PostgreSQL refuses to update or delete the rows of a published table that has no primary key. The index has three such tables: `settlements`, `rewound`, and the restored `rewound` of version 1.
The gateway has one, `gateway_origin`, which it empties when it notices a dump. A gateway on a published dump would not have started.

**Fix.** The index gives its three tables `REPLICA IDENTITY FULL` when it opens, which changes no stored row and needs no new version. A primary key would need a migration, and their rows need not be unique.
The gateway truncates its table.

**Test.** Every PostgreSQL database of `databasetest.Postgres` now publishes all its tables, so each test of either store also guards against a new table without a key. Without the fix, the index's tests of reorgs fail, and so does `TestADumpOfPostgresIsNoticed`.
