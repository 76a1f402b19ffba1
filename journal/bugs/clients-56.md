Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestAnotherProgramsTransactionIsReplacedOnlyIfItIsStuckAndThatIsAllowed$'

# A remembered payment stayed stuck on nodes that have other words for "already known"

**How it showed.** A stub node hid its mempool, and answered the unchanged transaction with `AlreadyKnown`, as older Nethermind does, or with Erigon's `existing tx with same hash`. The payment's fee was never raised.

**Cause.** The fix of [clients-55](clients-55.md) takes any answer that it does not know for a refusal.

**Fix.** Both count as already known. Those nodes' refusals of a replacement, `ReplacementNotAllowed` and `could not replace existing tx`, count as underpriced. The services read errors through the same functions.

**Test.** Those two cases failed before the fix. Those with the words of geth, anvil and Besu passed.

**Cost.** None.

**Tried against it.** A real anvil said `transaction already imported`, and `replacement transaction underpriced` once the transaction was replaced. The words of Nethermind and Erigon are from public source code, and neither they nor Besu nor a hosted provider were run.
A listed node that refuses every transaction also keeps a remembered payment from being sped up ([clients-77](clients-77.md)).
A second reading saw those two cases fail without the fix, and read the code, which showed nothing more. It did not check the words again.

**Since then.** The client no longer remembers hashes. It replaces whatever is stuck in its way. See [one sending loop](../one-sending-loop.md).
