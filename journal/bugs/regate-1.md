Status: fixed
Test: go test ./internal/services/gateway/store -run TestDeferredPaymentsOfSchema2

# The upgrade fails if a reference is queued at both speeds

**Found by** an upgrade of a running gateway, and by an independent test of the fixes. The gateway never opened the database: `no such table`. No release had this.

**Cause.** A migration's fill uses today's code, which wrote to a table of a later migration.

**Fix.** The statements of all migrations run before any fill.

The test, on rows that 530cbd75 wrote, fails without the fix. The upgrade now passes on both databases.
