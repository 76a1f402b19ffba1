Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAHookWithFewWorkersIsNotSwampedAfterAShortFault

# After 3 s of errors, a screening hook with two workers screens under one payment a second

**Found by** an independent test of the fix of [dock-1](dock-1.md). After 30 s, 20 of 300 payments had been screened. A new payment succeeded meanwhile.

**Cause.** The payments of a failed request were asked about only alone, 16 at a time, so most timed out in the hook's queue.

**Fix and cost.** Those of [dock-1b](dock-1b.md).

**Test.** Its case with two workers fails without the fix. The original case now passes.
