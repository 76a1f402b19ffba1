Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestALostPaymentKeepsItsLedgerReference

# After a recovery, another key took a lost payment's ledger reference

**Found by** an independent test of the recovery. A key that had been refused got the transfer, and the paid key got 409. Money moved once.

**Cause.** Only stored payments kept a rival out, and a key that was known by its tag did not count as a repeat.

**Fix.** For the retention after a recovery, a found payment keeps its reference from other keys. A key that is known by its tag passes that check at any time.

**Test.** It fails without the fix. The original case now passes.

**Cost.** An index of the found payments, which the upgrade builds. In that time, one more query for each commit that has a `ledger_reference`.
