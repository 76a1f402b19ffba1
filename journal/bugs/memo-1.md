Status: fixed
Test: go test ./internal/engine/reading -run TestWhatWasReadOutlastsItsContext

# A call that was cancelled could crash the gateway

**Found by** a run of the gateway's tests, which panicked as a leader's term ended.

**Cause.** The client keeps what it has read of a block, and nine places rely on a second read not failing. With a context that had ended, it failed half the time, and they used an empty state.

**Fix.** What has been read is returned whatever the context.

**Test.** It fails without the fix.

**Cost.** None.
