Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestPaymentsThatWaitForTheirAccountsShareSayWhy

# Payments that waited for their account's share of a block gave no reason

**Found by** weighing the limit that one account gets about half of a block. The wait is a fair price, since half is what a ledger takes without raising its base fee. But the payments had no reason, so `trestle gateway find` would say that they go within seconds.

**Cause.** The sealer returned early when no account had room.

**Fix.** The queue then waits as `ledger_busy`.

**Test.** It fails without the fix.
