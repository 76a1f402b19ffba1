Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestCancellationsHoldUpNoOtherPayment

# A cancellation a second keeps every other payment from being sent

**Found by** an independent test of the gateway. All 320 instant payments that nobody cancelled were queued, the oldest for 84 s.

**Cause.** One cancelled member spoiled the whole plan, and the next plan waited for the hook again.

**Fix.** The hook is asked beside the sealing, in rounds that start requests for a second. Each answer is kept, and the queue is read anew before sealing. A plan that is still spoiled, because the nodes are slow, halves the next one.

The test fails without the fix, and the case that first showed it now passes. `TestAllowedPaymentsEndBesideHeldOmittedAndCancelledOnesOnADistantDatabase`, in `lab/e2e`, has the whole family together.
