Status: fixed
Test: go test ./internal/services/gateway/store ./internal/plumbing/database -run 'TestADamagedLogOfACrashedGateway|TestDamageToALogIsToldFromATornCommit'

# One flipped bit in SQLite's log silently undid acknowledged payments

**Found by** an independent test of [the pages' checksums](../damaged-pages.md). A gateway crashes, and a bit of its write-ahead log is wrong. It started as usual, without any commit from that bit on.

**Cause.** SQLite takes the first frame with a wrong sum for the end of the log, before the pages' own checksums are read. A link on Brindle gave away a loss of more than a few seconds, but only as lost data.
If SQLite had already copied later pages to the file, the recovery would then have run on a mix of old and new pages, each with a right checksum.

**Fix.** Before SQLite opens the file, the gateway and the doctor read the log. Each commit is synced before the next one begins, so a power cut can tear only the last. A wrong frame or header with a finished commit after it is damage,
and the gateway refuses the database, as it does any damaged one. It changes neither file.

**Test.** The store's test fails without the fix.

**What stays.** Damage in the log's very last commit, or a log that is cut short, looks exactly like a power cut. That is the limit of [ops-4b](ops-4b.md).
