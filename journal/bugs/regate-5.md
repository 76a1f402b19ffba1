Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'AwaitsItsLinkHoldsUpNoOtherEvent'

# One failed payment hid all later events while the treasury had no gas on Brindle

**How it showed.** An independent test of the gateway's fixes had one payment denied. A later deposit succeeded and had no event, and the gateway was not ready.

**Cause.** The fix of [ops-4](ops-4.md) numbered an end's event at once, and hid all events from there on until a link followed.

**Fix.** An end gets its event when its link has run. Its retention counts from then. A payment that is `ending` no longer ends readiness.

**Test.** It fails on the code before the fix, and the original case now passes.

**Cost.** None.
