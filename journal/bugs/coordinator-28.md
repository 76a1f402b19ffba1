Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestASlowStandbyDoesNotOutbidAFasterLeader$'

# After a short block, a standby that could not keep up outbid a leader that could

**How it showed.** In a second reading of [coordinator-18](coordinator-18.md). A standby limited to 700 of 1,200 releases a block took over at a higher tip, and the leader had to outbid it in turn.
With four short blocks, releases waited up to 33 s where they now wait 24 s.

**Cause.** The standby judged its pace by what was waiting just after the block, which is only what that block had left.

**Fix.** Its `max_entries_in_flight` must also hold a block's traffic.

**Test.** Before the fix, the tip rose to 2.25 gwei.

**Cost.** Without the premium the two can tie. In one case of the sweep, with four short blocks, the longest wait rose from 24 s to 30 s.

**Tried against it.** The sweep and the seeds of [coordinator-26](coordinator-26.md).
A further reading only read the rule, and found nothing.
