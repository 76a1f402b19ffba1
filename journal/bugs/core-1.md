Status: fixed
Test: go test ./internal/chain/ethrpc -run TestALiarCannotMakeTheTrueHeadLookOverdue

# One lying Ashgrove node of three keeps a standby from ever taking over

**Found by** an independent test of the core. The node named a head one higher than the true one, under the hash of the true head's parent. With the leader dead, nothing was released for 120 s.

**Cause.** Whether a head was overdue depended on its parent's timestamp in any one node's cache. The liar made the interval zero, and was believed for 8 s of every 12. Each time, the standby lost its deadlines.

**Fix.** The longest interval that any node gives counts, so one node cannot shorten it. [record-2](record-2.md) keeps the deadlines across a dispute.

**Left.** A liar is still followed during a missed slot, until the next block.
