Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestPaymentsOnWhichTheHookTimesOutHoldUpNoOthers

# Payments on which the hook times out hold up those beside them

**Found by** an independent test of the fixes. Nine of ten good payments were still queued after 75 s.

**Cause.** The fix of [gate-2](gate-2.md) parted a failed request's payments only by random waits. Those that fell due during a round of 5 s were bundled again.

**Fix.** A payment whose last request failed is asked about in a request of its own.

**Cost.** A failed request is followed by one for each of its payments.

The case that first showed it now passes.
