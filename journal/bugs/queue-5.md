Status: fixed
Test: go test ./internal/plumbing/webhook -count 1 -run 'NeverCountsAsDown|SoonAfterAnOutage'

# A receiver counted as down for good once 128 requests had been set aside

**Found by** a reading, after an independent test had missed fourteen events 95 s after an outage of 502s.

**Cause.** The count of requests that were set aside with none taken in between was never reset. From then on, refused requests made the others wait for the whole backoff.

**Fix.** Each request that is taken resets it.

**Test.** The first fails without the fix. The second passed before too: after a plain outage every event comes within the manual's 75 s, under its first ID.

**The 95 s did not repeat,** so it is not shown that this was their cause. On the real programs, after 200 s of 502s, the ends of all 3,950 payments came within 65 s, with and without the fix.

**Cost.** None.
