Status: fixed
Test: go test ./internal/services/gateway/dispatch -run 'TestAHookThatHasAllowedAPayment|AHookThatRefusesSentOnes'

# A small screening hook that had been working was swamped when it came back from timeouts

**Found by** the test of [dock-1c](dock-1c.md), with one payment allowed before the fault. After 8 to 14 s of timeouts, a hook with two workers kept a later payment queued for 34 s to over 200 s.

**Cause.** Lone requests multiplied while they hung and an empty list did not. A hook that hangs on every payment still answers that.

**Fix.** The gateway asks again about a payment that the hook has allowed, in one request for each queue at a time. Lone requests multiply only if that is answered, or refused at once.
After faults of eleven lengths from 7 to 25 s, the later payment waited at most 3 s. Good payments among 600 that hang take 16 s, against 14 to 16 s before.

**Test.** The first fails without the fix.

**Cost.** While requests hang, a hook can be asked about a payment that has been sent. Its decision is ignored.
