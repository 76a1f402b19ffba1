Status: fixed
Test: go test ./internal/services/gateway/dispatch -run 'TestAPaymentAmidHundredsOnWhichTheHookTimesOut|TestGoodPaymentsAreFoundWherever|TestAHookThatComesBack'

# A payment waited its turn among those on which the screening hook timed out

**Found by** an independent review of the manuals. On the real programs, with two good payments among 598 such ones, the two had not both left the queue after 45 s.

**Cause.** The payments of a failed request were asked about in rounds of 16, and each round waited for its slowest answer. Other deferred payments shared those rounds.

**History.** 47ddc915 asked about them alone, at up to 200 a second, which caused [dock-1c](dock-1c.md). The fix of that removed the search, and a good payment was then still queued after 20 simulated minutes.

**Fix.** The gateway measures whether the hook has room, where it used to guess. When a wave of retries is overdue, it asks again about the payment that the hook last answered. If that is answered while the wave still hangs, the wave hangs on its own account.
The other suspects are then asked about alone, in waves of 16, 64 and 256. A wave grows only if the hook had room both before and after the last one, which is never so across the end of a fault. A hook that has answered nothing yet gets 16 a wave.
The test's 20 s hold again, with one good payment in 600, one in ten and two in three. dock-1c's test passed with faults of 15 lengths from 5.5 to 23.7 s, and keeps two of them.

**What cannot be fixed.** Until a shared request has had its 5 s, it cannot be told from a slow one. And the search is only 13 a second until the hook has answered some payment since the replica started:

- Take hook A, which hangs on 599 payments of 600, and hook B, which hangs on all until some moment, and then takes a second for each request on two workers. Before the first answer, the gateway sees the same of both.
- To find A's payment in the 15 s that are left, wherever it is, the gateway must ask about each alone, since any list with two hangs. So in some second it starts at least 40 requests.
- Let B come back at the start of that second. It has 20 s of work, and dock-1c's test allows 17 s until a later payment is answered.

The same holds for a hook that answers a known payment at once, without a worker, while it hangs on all others. It looks like A for good, so one wave of up to 256 can meet its return.

A second reader found no way round this: an empty or a cancelled request does not tell A from B either.

**Cost.** A hook that hangs can have about 1,000 requests open for each queue, once for each payment and leader. It can be asked about a payment that has been sent, and that decision is ignored.
