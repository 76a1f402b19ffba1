Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestARunNeverSendsTheCallOfAnEarlierRun$'

# A payment that a wallet had replaced was put back into an empty mempool

**How it showed.** Two stub providers still gave a replaced payment by its hash. One held the wallet's replacement, and the other's mempool was empty. The client offered the payment to both, and the second took it.
Its fee was not raised, but a block could have included it in the replacement's place. Nothing would be paid twice.

**Cause.** The fix of [clients-55](clients-55.md) offers it to every node at once.

**Fix.** It goes first to the nodes whose pending nonce is past it, and to all only if none of those refuses it.

**Test.** That case, which failed before the fix.

**Cost.** Two more requests to each node in every six blocks, while a payment is held up behind a remembered one. A node that hangs costs five more seconds then.

**Tried against it.** A second reading saw the test fail without the fix, and found [clients-58](clients-58.md). By reading, a replacement is still not seen in time if its node is down, or leaves it out of the pending nonce, as in [clients-21](clients-21.md). The SDK had the same bug ([sdk-42](sdk-42.md)).

**Since then.** The client no longer reads a mempool or remembers hashes, so it cannot send the call of an earlier run. See [one sending loop](../one-sending-loop.md).
