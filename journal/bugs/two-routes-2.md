Status: fixed
Test: go test ./internal/engine/sending -run TestASlowDestinationHoldsUpNoPlanOfAnotherRoute

# A dead destination held up another route's instant payments

**Found by** a second reading of the rule that lets a payout with a text wait for a destination that is down. That payout waits by [two-routes-1](two-routes-1.md), but no other payment need.

**How it showed.** With Brindle frozen, two such payouts waited on Cedar. Each time that they were judged again, Cedar's other payouts and its instant payments stood still for 3 s.

**Cause.** One loop plans both queues, since they share a chain of batches, and a plan waited 3 s for the other destination.

**Fix.** A plan waits for half a second, and twice as long as the last answer took. The question runs on without it, and no plan waits while it does. Only a timely answer is used, so none is stale.

| Seconds until a payment on Cedar left the queue, in one run each | No text waits | Slowest beside texts, before | After |
| --- | --- | --- | --- |
| Instant, of 8 | 0.2 | 2.8 | 0.3 |
| Payouts, of 6 | 0.5 | 3.3 | 1.0 |

**Test.** Four plans take 12 s without the fix.

**Cost.** A text that meets a sudden delay waits for its next turn, which is at least 10 s later.

That left [two-routes-2b](two-routes-2b.md), whose fix replaced this one: a plan no longer asks another destination.
