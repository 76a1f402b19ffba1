Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAHookWithFewWorkersIsNotSwampedAfterAShortFault

# After a short fault, the gateway swamped a healthy screening hook

**Found by** an independent test of the fix of [queue-2](queue-2.md). After 3 s of errors, a hook with 20 workers screened 100 of 2,000 payments in 160 s, and no new one.

**Cause.** Lone requests went at 200 a second, however many were open. They timed out in the hook's queue, as did the empty lists, and so were sent again at that rate.

**Fix.** They go in groups of 16. A group waits for the one before it, unless a lone request has lately taken over a second to fail on a working hook.
Each group also waits for the answer to an empty list, which stands in the hook's queue behind the earlier ones. [dock-1b](dock-1b.md) is what remains.

**Test.** Its cases with errors fail without the fix.

**Cost.** A good payment among ones that hang waits for one more timeout, 5 s. The hook gets one more empty list for 16 lone requests, and slows them if it is slow to answer that.
