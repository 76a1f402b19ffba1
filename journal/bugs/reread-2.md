Status: fixed
Test: go test ./internal/plumbing/webhook -count 1 -run '^TestManyRefusedRequestsGoAsideQuicklyAndFitALowerLimitLater$'

# Several refused requests in one round held up all other events for minutes

**Found by** an independent test of the fix of [known-10](known-10.md).

**Cause.** Each needed five refusals of its own, and the wait between them had already grown to a minute.

**Fix.** Setting one aside resets the wait. While any is aside, one refusal is enough.

**Test.** It fails without the fix. The original case, on the real programs, passes with it.

**Cost.** A receiver that refuses everything gets 128 requests in about 40 s, and those again each minute.
