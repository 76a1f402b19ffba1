Status: fixed
Test: go test ./internal/chain/bridge/bridgetest -count 1 -run '^TestAfterMakesNoTimerThatIsAlreadyDue$'

# Tests with a delay of zero crash the race detector now and then

**How it shows.** `go test -race -count 6 ./internal/chain/ethrpc` ended with a SIGSEGV inside the race runtime, under `(*timer).unlockAndRun`, in `TestNoDelayMakesABlockSharedThatMostNodesLack`.
It could fail CI. The product is not affected.

**Cause.** Go 1.26.8 has one race context for all the timers of a synctest bubble. A goroutine that waits for a timer which is already due runs it itself (`maybeRunChan`), so two of them
can use that context at once. Scripted nodes waited for `time.After(delay)` with a delay of zero. A test with nothing but four goroutines that receive from `time.After(0)` in a bubble
crashed in 1 of 10 runs. With one goroutine, or a delay of 1 ns, it passed 10 of 10.

**Fix.** In tests only. `bridgetest.After` gives a channel that is ready, and no timer, for a delay of zero. `branchNode` and `slowTips` in `internal/chain/ethrpc` and `slowNode` in `internal/services/monitor` use it,
so their `select` has the same ready cases at the same times. The client's `fitful` does not sleep for zero, though only one goroutine at a time was seen there. No assertion or delay has changed.

**Test.** It checks that `After` makes no such timer, and fails if it always calls `time.After`. It does not notice a new test that makes one.
The test that crashed, alone under `-race` on four cores, crashed in 3 of 30 runs before the fix and in none of 100 after it.

**Cost.** None.

**Tried against it.** By its author: the ten packages that use synctest ran with a copy of `runtime/time.go` (`go test -overlay`) that prints the callers whenever a bubble's goroutine runs a due timer,
in `maybeRunChan` or in `modify`, which does so for `AfterFunc`. It printed 10,833 times before the fix, all from those four places, and never after it. That was one run each, without `-race`,
and another order of goroutines could find a timer that fell due while nobody waited for it. The defect in Go remains.
In a second reading, the test failed when `After` made a timer for zero. The crash and that search were not repeated.
A further reading ran the test that crashed under `-race` on three crowded cores: 37 times with the fix, and 29 with `After` making the timer. It never crashed, so that shows nothing either way.
