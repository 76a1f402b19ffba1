Status: fixed
Test: make test-race-go

# The race detector crashed in the tests of the monitor and of the gateway's screening

**Found by** a full run of CI. Both packages ended with `ThreadSanitizer: CHECK failed`, and no race was reported.

**Cause.** Go's runtime, as golang/go#78156 reports. Under `synctest`, a goroutine that reads a timer which is already due runs it itself, and all of them share one context of the race detector.
The tests of [last-1](last-1.md) and [last-2](last-2.md) have many goroutines call `service.Sleep` with no duration at once.

**Fix.** `Sleep` makes no timer for that, and the monitor's wait for an errand uses it.

**Test.** Five of six runs of the hook's tests crashed within 40 s before, and none of six in 60 s after. No assertion or timing changed.

**Second reading.** The fix is right. In Go 1.26's `runtime/time.go`, a reader runs a timer itself only if that is due and not in the bubble's heap. The bubble's clock stands still while any goroutine runs,
so a `time.After` in a `select` is in the heap before it is due, unless its duration is zero or less. `awaitAtMost` waits as it did.
The clients' two copies of `Sleep` and the mock KMS now call it, and `ethrpc`, which may not import it, has the same guard. Of those, only the mock and a test's slow node passed zero.
`bridgetest.After` and the gateway's test link already made no such timer. `TestASleepOfNoDurationMakesNoTimer` fails without the guard.
