Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAKeyThatSchema2PrunedNeverPaysAgain

# After an upgrade, new keys were refused for sharing 32 bits with an old one

**Found by** an independent test of the fix of [guard-1b](guard-1b.md). By calculation, after a month at 600 payments a second that was half of all keys.

**Cause.** That fix refused a key by its tag alone.

**Fix.** The recipient must match too.

**Cost.** A key that 530cbd75 had pruned can pay another recipient, as it could under 530cbd75. Nothing tells it from a new key.

The case that first showed it has not been run again.
