Status: open
Test: go test ./client -count 1 -run '^TestAStoppedNodeDeniesNoDepositWhereBatchesAreSplit$'

# Behind a load balancer that splits or refuses batches, a node that lags can deny a transaction

**How it shows.** It is what the fix of [rpc-39](bug-rpc-39.md) leaves. If each request for a transaction goes to a node that lacks it, and those for blocks go to a current one, the client says that neither ledger has it.
With several URLs, more than half must do so or lie. By reading, a batch that fails in any way but a rate limit has the same effect.
Also by reading, behind any balancer a transaction is called pending if only the request for its receipt goes to such a node. Neither pays anything twice, if an order is retried with its reference.

**Cause.** The reply "no such transaction" names no block, and nothing else in JSON-RPC ties it to one.

**Why it is open.** A batch was tried, and cures only balancers that pass it on whole. The contracts' state has no transaction hashes, and logs cannot be filtered by one, so the only proof left is to read every block.

**Until then.** List the nodes themselves, or have the balancer drop a node that lags.

**Test.** That case, as an expected failure.
