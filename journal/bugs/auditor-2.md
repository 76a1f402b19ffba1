Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAPaymentThatIsLikeALostOrphanIsNotCalledCancelled

# `recover --cancel` called a payment `cancelled` that a repair had let stand

**Found by** an independent test of the fix of [porter-4b](porter-4b.md). The command said "Cancelled 1 payments", and the recipient had the 700.

**Cause.** The review looked at the operator's list before it looked at the doubt.

**Fix.** A listed payment that is in doubt ends at once as `voided`, with `void_unknown`. The command warns of it, and does not count it as cancelled.

**Test.** It fails without the fix. The original case now passes.

**Cost.** None.

**Since then.** Such a payment is now not voided, but [in doubt](../payments-in-doubt.md) until an operator settles it.
