Status: withdrawn
Test: go test ./internal/services/monitor -count 1 -run '^TestANodeThatFailsForLessThanMaxHeadAgePausesNothing$'

# A node that went down during a halt got an honest bridge paused

**Withdrawn.** Since [unreachable-source](unreachable-source.md), a node that stays down does cause this pause, and one that is back within `max_head_age` does not.

**Found by** an independent test of the fix of [known-7](known-7.md), which caused it. No release had it.

**How it showed.** The source halted for over `max_head_age`, the monitor's node went down, and the ledger went on. Honest deliveries were then paused as `unverified`.

**Cause.** A standstill that had been seen once counted until the next head.

**Fix.** The limit applies only while the node answers. Time in which the node or the monitor was away counts against the standstill.

**Test.** Its case of a halt that has ended fails without the fix. So did the case that first showed it, which passes now.

**Cost.** After an absence during a halt, the pause comes later by the length of the absence, up to `max_head_age`. While the node is down, only the caps or `max_unverified` bound a theft.
