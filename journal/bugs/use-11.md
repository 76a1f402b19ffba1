Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestInstantPaymentsWaitWhileOnlyAshgroveIsPaused

# Instant payments go on while Ashgrove is paused

**Found by** an independent test of plain use. A standard payment waited, and an instant one beside it succeeded.

**Cause.** Instant payments read only Brindle, so that an outage of Ashgrove does not stop them.

**Fix.** They also wait while the last block of Ashgrove that the gateway has seen shows a pause. That takes no request.

The test fails without the fix, and the case that first showed it now passes.
