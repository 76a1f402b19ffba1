Status: open
Test: go test ./internal/services/gateway/dispatch -run TestAHookThatHidesItsQueueIsNotSwampedAfterTimeouts

# A screening hook that recovers from timeouts can get more requests than it has workers for

**Found by** a test written for [dock-1](dock-1.md). The hook hangs for 8 s on a backlog of 600, has 20 workers, and needs none for an empty list. A later payment is still queued after 10 s.

**Cause.** Such a hook looks like one that hangs on certain payments, so it gets up to 200 lone requests a second, until 10 s after the last of them times out.
It heals by itself, since a payment that has failed alone then waits for one of 16 places.

**Left to try.** Ask about the payments of a failed request in ever smaller lists. A fixed bound on open requests would bring back [queue-2](queue-2.md).
