Status: fixed
Test: go test ./internal/services/gateway/store -run TestAKeyNeverPaysAgainAfterTheRetention

# A request that is repeated after the retention is paid again

**Found by** an independent test of the gateway's guards. One key and body for 500 dollars gave their recipient 1,000, under one ID.

**Cause.** Pruning deleted the key's only trace.

**Fix.** Pruning leaves a stub for ever, with hashes of the key and the request, the time of creation and the status. A repeat gets that status, another body gets 409, and a look-up gets 410.
For keys that 530cbd75 had already pruned, see [guard-1b](guard-1b.md).

**Cost.** A key takes 48 bytes on SQLite and 96 on PostgreSQL (`BenchmarkKeptKeys`, 100,000 keys). At an unbroken 600 payments a second, that is 2.5 GB or 5 GB a day, which is never freed.
In three alternating runs of `BenchmarkLoad/sqlite-3000`, a payment took 161 to 177 µs of CPU at 530cbd75 and 181 to 211 µs with this and the round's other changes to the store. The table of keys was empty. The median stayed at 12 ms.

The test fails without the fix, and the case that first showed it now passes.
