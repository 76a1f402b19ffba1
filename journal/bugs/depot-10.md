Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestACancelledOrderEndsWhileTheHookIsDownAndAnotherIsHeld

# While the screening hook was down, one held order kept cancelled ones from ending

**Found by** an independent test of the gateway. A cancelled order stayed `queued` long after its `valid_before`.

**Cause.** No deferred payment joined a page until the hook had decided on all of it.

**Fix.** When the hook is down, the deferred payments that need it are put off for 5 s, with their reasons, and the others are judged.

**Test.** It fails without the fix.

**Cost.** After an outage, a deferred payment is screened up to 5 s later.
