Status: open
Test: go test ./internal/services/gateway/dispatch -run TestAPaymentAmidHundredsOnWhichTheHookTimesOutGetsItsOwnAnswer

# A payment waited its turn among those on which the screening hook timed out

**Found by** an independent review of the manuals. On the real programs, with two good payments among 598 such ones, the two had not both left the queue after 45 s.

**Cause.** The payments of a failed request were asked about in rounds of 16, and each round waited for its slowest answer. Other deferred payments shared those rounds.

**Fix.** They are asked about beside the rounds, at up to 200 a second while the earlier ones hang ([dock-1b](dock-1b.md) has the pace). An answer puts its payment back in the queue.
Only a payment that has failed alone waits for one of six places. The rationing of pages is gone.

**What cannot be fixed.** Until a shared request has had its 5 s, it cannot be told from a slow one, and a queue goes in order. So its first timeout still delays the queue.

**Test.** It fails without the fix.

**Cost.** A hook that hangs can have up to 1,000 more requests open for each queue, once for each payment and leader.

**Reopened.** The fix above was removed for [dock-1c](dock-1c.md), as [screening.md](../screening.md) explains, and this test with it. The manual of 47ddc915 promised that such payments are asked about alone, at up to 200 a second.
In the test, two good payments among 600 had 20 s, and one of them is now still queued after 20 simulated minutes. The test is back as an expected failure. A hook that answers `hold` in place of hanging avoids it.
