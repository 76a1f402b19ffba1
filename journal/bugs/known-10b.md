Status: fixed
Test: go test ./internal/plumbing/webhook ./internal/services/gateway/store -count 1 -run 'CrashOrHangTheReceiver|AnOutageSetsLittleAside|ARequestThatIsAside'

# A webhook request that always got a 502 or timed out still held up all others

**Found by** an independent reading of the fix of [known-10](known-10.md). An independent test of the gateway then showed it on the real programs.

**Cause.** Only statuses up to 500 counted as a request's own fault. All that was aside was one value, which every round read, retried in turn and wrote again. So it was capped at 128 requests, and the next one stopped the webhook, and pruning with it.

**Fix.** Any failure counts, except a 429, a `Retry-After` and a refused connection. Each request that is aside has its own row, and a second loop retries a few at a time. No step's cost depends on their number, so there is no cap.
After 128 with none taken the usual backoff applies, so an outage sets aside about one more a minute.

**What cannot be fixed.** No event may be given up, so the disk must hold each one that the receiver has not taken. Now it holds only those requests and their payments' later events.
While a receiver takes nothing, pruning waits, but what it keeps are the payments whose last events are unsent, which are smaller than those events' bodies.
For the other payments in a failing request, see [queue-3](queue-3.md).

**Test.** The first fails if a 502 or a timeout does not count. The case on the real programs now passes.

**Cost.** One more query a round. A request that hangs holds up its round once, for 15 s.
