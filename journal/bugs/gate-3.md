Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestABacklogIsScreenedByASlowHook

# A backlog is never screened, though the hook allows all in time

**Found by** an independent test of the gateway. All 4,000 payments were queued after 16,048 approvals.

**Cause.** A step screened a whole page within 30 s, and dropped every answer at the deadline.

**Fix.** The hook is asked beside the sealing, in rounds that start requests for a second. Each answer is kept, and the queue is read anew before sealing. Those behind wait as `screening_busy`.

The test fails without the fix, and the case that first showed it now passes.
