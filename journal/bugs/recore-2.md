Status: fixed
Test: go test ./internal/services/coordinator -run TestTwoLanesWithBacklogsShareTheBurstCap

# Light traffic in lane 0 still let a backlog in lane 1 keep a release of lane 2 out

**Found by** an independent test of the fix of [core-3](core-3.md). With remittances at 13% of the refill, a burn of 200,000 was not released after 100 s.

**Cause.** The planner always counted on the next block's whole refill, and let lane 1 take the rest. Lane 0's later batches then left the bucket short again in every block.

**Fix.** It counts on that refill only if the entry would have fitted at the start of this block. Otherwise it saves toward the whole amount.
