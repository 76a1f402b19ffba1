Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestATheftIsPausedByDefaultWhileTheSourcesNodeIsUnreachable|TestANodeThatFailsForLessThanMaxHeadAgePausesNothing)$'

# By default, a monitor whose source's node was unreachable left a thief the whole of the caps

**Found by** an audit of what [known-7](known-7.md) left.

**Cause.** The default limit applied only while the source's node answered with one and the same head. A node that was down, or hours behind and moving, turned it off.

**Fix.** One rule covers all three: the monitor pauses once an inbox has been 4% of its daily cap ahead of what the source's node last showed, for `max_head_age`. The tracking of that node's head is gone.
`trestle deploy` and `trestle admin status` also show the sum of the two daily caps, which is what is left without any monitor.

**Test.** The first fails without the fix, for both ledgers. The second keeps a short failure from pausing.

**Cost.** A monitor's only node now gets an honest bridge paused if it is down or behind for about eight minutes of peak. That reverses [recore-5](recore-5.md), on purpose: the two histories look alike, and a pause loses no money.
So the test that required no pause then is replaced, and the delayed node of `TestAWindDownPausesNothing` and the first half of `TestBlindMonitorPausesOnlyPastItsLimit` set `max_unverified`.
