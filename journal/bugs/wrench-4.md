Status: fixed
Test: go test ./internal/services/gateway/store -run TestACommandMigratesNothing

# `gateway backup` before an upgrade migrated the database, with no way back

An independent tester found it in the review of 0.4.0. The earlier release could then open neither the database nor its copy. On PostgreSQL the command failed, but had stopped the running replicas by then.

**Cause.** Every command opened the database as a replica does.

**Fix.** `backup`, `doubts`, `settle`, `forget-webhook` and `forget-old-keys` refuse a database of an earlier release, and change nothing. Only a replica migrates, and `recover`, which must open an earlier release's backup.

A migration now also takes all routes along in one commit, after it has checked the treasury. Otherwise a route that no replica serves would have kept its schema, and failed every read that spans routes.
