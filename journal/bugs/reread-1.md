Status: fixed
Test: go test ./internal/plumbing/webhook -count 1 -run '^TestManyRefusedRequestsGoAsideQuicklyAndFitALowerLimitLater$'

# A request that was refused as too large was never delivered

**Found by** an independent test of the fix of [known-10](known-10.md).

**Cause.** That fix brought it in. What was set aside kept its body, even after `max_body_bytes` was lowered.

**Fix.** A stored request that is over the present limit is divided, in order.

**Test.** It fails without the fix. The original case, on the real programs, passes with it.

**Cost.** Its events get new request IDs, as after any change of that setting.
