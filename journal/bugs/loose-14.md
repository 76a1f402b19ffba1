Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestNoDamagedPageOfPostgresRepeatsAPayment|TestHiddenRowsOfStatements|TestADatabaseThatWasCalledCorruptGoesBack'

# `gateway recover` exited 0 on a damaged PostgreSQL database

The review of 0.4.0 found it in the journal. The gateway went back into service, and stopped again at the next request that met the damage. Nothing could tell that case from a false alarm.

**Cause.** The command checked only an SQLite file's pages, and nothing compared all rows with each other.

**Fix.** `CheckWhole` reads every page, and makes each comparison that a reader makes, for all rows. `recover` fails if it finds damage, and says to restore a backup. Every test of real damage now also requires that.
A replica that starts on a database which has been stopped for damage alone runs the same check, and puts it back into service if it passes. [The design](../gateway-alarms.md) has the cost.
