Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'LostRequestAndALaggingSponsor/lasting'

# The SDK's `pay` never returns if `onProgress` throws

**Found by** an independent test of the clients.

**How it showed.** The recipient had the money, and `pay` called the callback 103 times in 60 s.

**Cause.** That of [pay-7](pay-7.md).

**Fix.** Whatever a callback throws ends `pay` or `wait` with `interrupted`. It is always wrapped, so that a callback's `RefusedError` cannot say that nothing was sent.

**Cost.** None.
