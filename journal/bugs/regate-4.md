Status: fixed
Test: go test ./internal/services/gateway/recovery -count 1 -run 'ALostCancellationWaits'

# `gateway recover --cancel` missed a key's other spelling

**How it showed.** An independent test of the gateway's fixes listed `k1` for a payment that was made as `"k1"`. It was not cancelled, and paid 500.

**Cause.** The review compared only the stored spelling.

**Fix.** It compares both.

**Test.** It fails on the code before the fix, and the original case now passes.

**Cost.** None.
