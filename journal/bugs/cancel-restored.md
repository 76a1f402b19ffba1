Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run TestACancellationThatARestoreHasUndoneIsNotConfirmed

# A cancel answered `cancelled` after the database had lost the cancellation

**Found by** the gateway's simulation. A standby that was behind was promoted while a cancel waited for its link on Brindle. The caller got 200, and the payment was later paid.

**Cause.** The wait ended when the cancellation's row in `gateway_unwitnessed` was gone, and a loss removes that row too.

**Fix.** The wait ends only when one snapshot shows the payment ended or withheld, with no such row, in a database that needs no recovery.

**Test.** It fails without the fix.
