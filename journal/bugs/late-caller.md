Status: fixed
Test: go test ./internal/services/gateway/store -run TestACallerWhoseTimeIsUpCostsOthersNoConnection

# A request that ran out of time dropped all of a replica's connections to PostgreSQL

**Found by** the test of screening with a distant database, in which 30 cancellations took 50 s.

**Cause.** Any deadline that passed counted as a silent host, also if the request had spent its time elsewhere. Since [ops-4c](ops-4c.md), a cancellation often has.

**Fix.** The transaction itself must have waited for 2 s, or for 0.2 s in which no other was answered.

**Test.** It fails without the fix.

**Cost.** None.
