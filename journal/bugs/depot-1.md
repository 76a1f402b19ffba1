Status: fixed
Test: go test ./internal/services/gateway/store -run TestADeferredPaymentThatWasFoundMadeIsNoLongerDue

# After a recovery, no deferred payment of a route was sent again

**Found by** an independent test of the operator's tools. A payment was held when the backup was made, and paid after it. After the restore, every later hold lasted for ever.

**Cause.** A deferred payment that a recovery had found made was sealed, and kept its verdict. That stayed first among those due, and spoiled every plan.

**Fix.** Both ways of sealing delete the verdict.

**Test.** It fails without the fix. The original case now passes.

**Cost.** None.
