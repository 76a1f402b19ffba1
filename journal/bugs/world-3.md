Status: fixed
Test: go test ./internal/plumbing/database -count 1 -run '^TestAHostThatHasBecomeReadOnlyIsLeft$'

# After its primary restarted, the API stayed on the read-only standby

**Found by** an independent test of the services among their surroundings.

**Cause.** Only the gateway asked for a host that takes writes.

**Fix.** `database.Open` asks for one, for every program. A write that is refused as read-only also retires all connections of both pools.

**Test.** It fails without the fix. The original case, on the real programs, failed before the fix and passes with it.

**Cost.** A connection now has 2 s to be made, unless the URL sets `connect_timeout`.
