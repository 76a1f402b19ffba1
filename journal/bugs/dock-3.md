Status: fixed
Test: go test ./internal/services/gateway/... -run 'TestWhatARecoveryCancels|TestAnEndOfAnEarlierRelease'

# A payment that a recovery cancelled was paid after the next recovery

**Found by** an independent test of the notes of [depot-2](depot-2.md). After `gateway recover --cancel`, the database was lost, and the request was sent again.

**Cause.** Notes of ends come from the rows that wait for a link. A recovery added no such row, and nor did a migration.

**Fix.** A recovery's cancellation waits for its note like any other. The pass that notes the stored orders after an upgrade also notes the stored failures and cancellations.

**Test.** Both fail without the fix. The original case now passes.

**Cost.** Such a payment shows as `queued`, with the reason `ending`, until a replica has run and the note is final. An upgrade spends about 520 gas for each stored end.
