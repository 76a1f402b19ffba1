Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAKeyThatShowedAnOlderTransferShowsItAgainAfterALoss

# After a recovery, a key that had succeeded got 409 for its ledger reference

**Found by** an independent test of the fix of [porter-2](porter-2.md). The key had shown the transfer of an older, pruned payment.

**Cause.** It was in no batch on the ledger, so it had no tag, and the older payment kept it out.

**Fix.** Such a payment gets a note, and a noted key is not refused for its reference.

**Test.** It fails without the fix. The original case now passes.

**Cost.** About 840 gas for each such payment.
