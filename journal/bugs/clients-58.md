Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestARunNeverSendsTheCallOfAnEarlierRun$'

# A rate limit still let a replaced payment into an empty mempool

**How it showed.** As in [clients-57](clients-57.md), but the request for the pending nonce met a rate limit at the node with the replacement. Nothing would be paid twice.

**Cause.** That fix treated a node that gave no count like one that has the nonce free.

**Fix.** Such nodes are offered the payment after those that count its nonce as taken, and before the rest.

**Test.** That case, which failed before the fix.

**Cost.** One more request to such a node.

**Tried against it.** A second reading saw the test fail without the fix, and found [clients-77](clients-77.md), which is older. The fix offers the payment to no node that was not offered it before.
By reading, it does not help if the empty node gives no count either, or if a third node hangs and uses up the five seconds. The SDK had the same bug ([sdk-43](sdk-43.md)).

**Since then.** The client no longer reads a mempool or remembers hashes, so it cannot send the call of an earlier run. See [one sending loop](../one-sending-loop.md).
