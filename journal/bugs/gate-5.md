Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestOnlyNumbersOfTheWindowMustFitIt

# A good order fails because its sender also has a `window` order

**Found by** an independent test of the gateway. Number 1042 of another series failed beside number 1 of the window.

**Cause.** The rule of 64 was applied to the numbers of every series, also in `SubmitBatch`.

**Fix.** It applies only to the window's.

The test fails without the fix, and the case that first showed it now passes.
