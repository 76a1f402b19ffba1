Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestALostOrderIsTakenUnderNoOtherKey

# After a recovery, a lost and paid order was taken under another key

**Found by** reading the fix of [depot-8](depot-8.md). One transfer `succeeded` under two IDs, and the request with the right key got `reference_in_use`. Money moved once.

**Cause.** A note named the key, and not the order.

**Fix.** It also has 8 bytes of the order's digest, and a recovery stores it under both. Another key gets `reference_in_use`, as it did before the loss.

**What it left** is in [depot-8c](depot-8c.md).

**Test.** It fails without the fix.

**Cost.** A note has 21 bytes in place of 13, so about 840 gas in place of 520, by the price of calldata. No release logs the shorter ones. A recovery stores two rows for an order.
