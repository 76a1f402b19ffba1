Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestARunNeverSendsTheCallOfAnEarlierRun$'

# A remembered hash could bring back a payment that a wallet had replaced

**How it showed.** A payment was stuck, and a wallet replaced it with a transaction that was still pending. A later payment of the account signed the first again with a higher fee, which replaced the wallet's.
That took stub nodes that hide their mempools, and either one that still gave the replaced transaction by its hash, or one that denied it but met a rate limit on another request. Nothing would be paid twice.

**Cause.** The last fix of [clients-13](clients-13.md) took an answer by hash as proof that the mempool holds the transaction. And it looked for a denial by comparing the number of copies with the number of answers to another request.

**Fix.** Any node's denial now counts. The client then offers the unchanged transaction to every node again, and leaves it alone if one refuses it, as a mempool with a replacement does. If a node shows its mempool's transaction for that nonce, the hashes are not used.

**Test.** Three of its cases failed before the fix. In the fourth nothing was replaced, and the payment is still sped up. `TestARetryGetsAStuckPaymentThroughAHiddenPool` passes on geth.

**Cost.** One more request to each node in every six blocks, while a payment is held up behind a remembered one. A node that hangs costs five more seconds then.

**Tried against it.** By reading, a replacement still cannot be known of if its node is down, or hides the refusal too, as in [clients-21](clients-21.md). The SDK had the same bug ([sdk-40](sdk-40.md)).
A second reading found [clients-56](clients-56.md) and [clients-57](clients-57.md).

**Since then.** The client no longer reads a mempool or remembers hashes, so it cannot send the call of an earlier run. See [one sending loop](../one-sending-loop.md).
