Status: withdrawn
Test: go test ./internal/engine/sending -count 1 -run '^TestALoadBalancerThatChoosesByTheHashDeniesNoDeposit$'

# Behind a load balancer that splits or refuses batches, a node that lags could deny a transaction

**How it showed.** It is what the fix of [rpc-39](rpc-39.md) left. If each request for a transaction went to a node that lacks it, and those for blocks to a current one, the client said that neither ledger has it.
If only the request for its receipt did, the client called it pending.

**Cause.** The reply "no such transaction" names no block, and nothing else in JSON-RPC ties it to one.

**Fix.** If a ledger has an HTTP URL, the client and the API check before they give either answer.

- Before a denial, they ask each node for the transaction ten more times, shuffled with ten requests for transactions of the newest block that has any. A node that lags lacks those too.
  The node counts only if it denies all of the former, and places all of the latter in that block. No batch is needed.
- A transaction is pending if its sender's nonce, at the view's block by hash, has not passed it. If that does not show it, the same check decides.

**Test.** Proxies that split and refuse batches, and four ways of choosing the node. All failed without the fix. The API's use has no test of its own.

**Cost.** A denial takes 20 more requests to each node, and one for each block back to the last transaction. That search ends after 1,024.
A pending transaction takes two more. Nothing changes where all URLs are WebSockets.

**Tried against it.** Stock geth over HTTP, with a pending transaction and just after each block. A balancer that does not look at the hash passes the check by chance, at worst once in 184,756 times, and a status needs two lookups. One that does is [rpc-45](rpc-45.md).
The SDK, by reading, gives no answer that rests on such a denial: it goes by the contracts' state at a block's hash.
A second reading saw the tests fail without the fix, and found that it gave no denial on a quiet ledger ([rpc-54](rpc-54.md)), and that the API did not charge for it ([api-90](api-90.md)).

**Withdrawn.** The fix above is gone. A balancer can send any one request to a node that lags or is on another branch, and no bounded number of other requests shows where that one went ([rpc-45](rpc-45.md), [rpc-53](rpc-53.md)).
Such a URL now counts as one faulty node: of three it changes no answer, which the test checks, and alone it is believed like any other node.
