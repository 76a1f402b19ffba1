Status: fixed
Test: go test ./internal/services/gateway/... -run 'TestAKeyIsTheSameWithAndWithoutQuotes|TestAKeyThatAProxyHasJoinedIsRefused'

# `"k1"` in the header and `k1` in a batch are two payments

**Found by** an independent test against other software's habits. Both were paid. So were `k2, k2`, which a proxy makes of two headers, and `k2`.

**Cause.** The header's bytes were the key.

**Fix.** A request is compared with the payments of both spellings, so stored keys keep their meaning. A new key that repeats one text with `, ` is refused.

**Cost.** Twice as many look-ups of keys. [guard-1](guard-1.md) has the time.

The test fails without the fix, and the case that first showed it now passes.
