Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestANodeThatFailsForLessThanMaxHeadAgePausesNothing$'

# As a halt ended, a lagging node or a frozen monitor got an honest bridge paused

**Found by** an independent test of the core. The fix of [known-7](known-7.md) caused it, and that of [recore-5](recore-5.md) left it. No release had it.

**How it showed.** The source halted for over `max_head_age`, and went on. With the monitor's node 25 s behind, or the monitor frozen meanwhile, an honest deposit over 4% of the daily cap was paused as `unverified`.

**Cause.** The monitor counted the halt, which says nothing about whether it has ended.

**Fix.** It counts from when the limit is passed, and only while the monitor runs. The rule for absences is deleted.

**Test.** Its case of a node 40 s behind fails without the fix. Both original cases pass now. Two tests of known-7 now allow the added minute.

**Cost.** A thief who begins in a long halt gets the burst cap's refill for `max_head_age` more.
