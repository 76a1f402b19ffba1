Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestAHaltAndACutAreReportedByTheSameTwoFacts|TestHealth)$'

# Signers that were a block behind late blocks bore out a stall

**How it showed.** In a second reading of [api-50](api-50.md). The nodes kept getting blocks 70 s late, and three signers lagged by one more. The health was `stalled` for a transfer that had waited 11 s by those blocks, and may have been delivered since.

**Cause.** api-50's 3 s of grace, which each new block renews, also let the wait be counted up to the present. That brought back a case of [api-45](api-45.md).

**Fix.** The grace only keeps the replica from being `behind`. Without signers at its very block, a wait is counted up to that block. If it is late only by the clock, the reason is `stale`.

**Test.** Five waits and delays, of which three failed without the fix.

**Cost.** With late blocks or a fast clock, and until the feeds are next read, a wait is shorter by the delay. Near 30 s it is `stale` for that moment.

**Tried against it.** The other tests of the health.
In a second reading three cases failed with the grace put back, and two without the reason `stale`. It tried 75 more: waits of 1 to 58 s, blocks 4 to 80 s late, and no signer, three, or all at the block before.
From 15 s late, none was `stalled`, or `ok` after 30 s by the clock. A block that is 4 s late is not overdue, so there the wait is still counted to the present.

**Since then.** Only blocks make the health `stalled`, and the signers are not asked ([api-38](api-38.md)).
