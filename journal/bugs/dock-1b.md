Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAHookWithFewWorkersIsNotSwampedAfterAShortFault

# A screening hook that recovers from timeouts can get more requests than it has workers for

**Found by** a test written for [dock-1](dock-1.md). The hook hangs for 8 s on a backlog of 600, has 20 workers, and needs none for an empty list. A later payment is still queued after 10 s.

**Cause.** One slow failure started 200 lone requests a second, and no answer ended that.

**Fix.** One rule replaces the groups and the places. An asker starts with one payment, doubles its list after each answer, and ends at a failure. A request that is overdue, by how long answers take, starts two more askers.
So requests multiply only while they hang, and a hook that is back soon gets a few long lists. [dock-1c](dock-1c.md) is what remains.

**Test.** Its case with hidden timeouts fails without the fix. It replaces the expected failure, with the same hook, and allows the backlog 60 s in place of 120 s.

**Cost.** Payments that fail at once are asked about two at a time, and those that failed alone six at a time, in place of 16. After 700 requests have hung with no payment answered, the rest go two at a time until one is.
