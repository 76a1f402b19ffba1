Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAHookWithFewWorkersIsNotSwampedAfterAShortFault

# After a short fault, the gateway swamped a healthy screening hook

**Found by** an independent test of the fix of [queue-2](queue-2.md). After 3 s of errors, a hook with 20 workers screened 100 of 2,000 payments in 160 s, and no new one.

**Cause.** Lone requests went at 200 a second, however many were open. They timed out in the hook's queue, as did the empty lists, and so were sent again at that rate.

**Fix.** That of [dock-1b](dock-1b.md), which replaced a first one with groups of 16.

**Test.** Its cases with errors fail without the fix.

**Cost.** That of dock-1b.
