Status: fixed
Test: go test ./internal/services/gateway/store -run TestAWithheldOrderIsNeverSentAndNeverComesBack

# The gateway pays a twin of an order that it has cancelled

**Found by** an independent test of the fixes. An unfunded order came again with other signature bytes. The first was cancelled, and the twin was paid. No release had this form of it.

**Cause.** The first fix of [guard-2](guard-2.md) let such a twin in beside a refused order, and a cancellation withholds only one payment.

**Fix.** A digest is accepted once, whatever the signature. And where a newly signed order has made the same transfer, the first ends as `failed` with `reference_used`, which names the other, and not as `cancelled`.

**Cost.** An order with a bad signature must be signed again with another `valid_before`.

The test fails without the fix, and the case that first showed it now passes.
