Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestALoadBalancerThatChoosesByTheHashDeniesNoDeposit$'

# Behind a load balancer, a node that had stopped could deny a transaction

**How it showed.** In the work on [rpc-36](rpc-36.md). A proxy sent the requests for a transaction to a node that had stopped before it, and all others to a current one.
The client's lookup said of a deposit with six confirmations that neither ledger has it, and that it has moved no money. A status says so only if a second lookup, a block later, does too.

**Cause.** A denial counted if the URL had just shown the view's block. Another node can have given that.

**Fix.** Over HTTP, a view asks once more, in one batch with its block. The denial counts only if that reply has the block and lacks the transaction. The API's lookups use the same code.

**Test.** That case through a proxy that passes a batch on whole. It failed without the fix.

**Cost.** One more round trip and two calls to each HTTP node, for each ledger that lacks the transaction. That includes the other ledger of any status by hash. If the batch meets a rate limit for 1 s, that node does not count.

**Tried against it.** A proxy that splits batches gets past it ([rpc-40](rpc-40.md)). It was not run against a hosted provider.
A second reading ran it against stock geth, and a proxy that refuses batches. By reading, the batch's own errors are never shown, so they cannot quote an API key.

**Since then** the Go client has lost its proofs against load balancers, and counts a URL that mixes nodes as one faulty node ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
