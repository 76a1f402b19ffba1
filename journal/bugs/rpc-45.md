Status: withdrawn
Test: go test ./internal/engine/sending -count 1 -run '^TestALoadBalancerThatChoosesByTheHashDeniesNoDeposit$'

# A load balancer that chooses a node by the hash can deny a transaction

**How it shows.** It is what the fix of [rpc-40](rpc-40.md) leaves. A balancer splits or refuses batches. It sends every request that names one hash to a node that lags, and those for the newest
transactions to a current one. The client then says that neither ledger has it. With several URLs, more than half must do so or lie. Nothing is paid twice, if the order is retried with its reference.

By reading, a cache of the empty reply has the same effect. So has a gateway that spreads one WebSocket over several nodes, which also gets past the fix of [rpc-37](rpc-37.md).

**Cause.** Such a URL gives the very replies of a sound node to every request but those that name the hash. To those it gives the replies of a sound node that never had the transaction.

**Why it cannot be fixed.** No request for the hash can tell the two apart, and nor can one for any other hash. The contracts' state has no transaction hashes, and logs cannot be filtered by one.
That leaves reading every block since the deployment, or never denying a transaction through any URL. Either would take the answer away from everyone, and not only in a rare setting.
A batch ([rpc-39](rpc-39.md)) and control requests (rpc-40) were tried, and cure the other balancers. WebSockets could get the same checks, at the costs that those entries give, but then no URL would avoid those costs.
A later reading found no narrower "cannot tell": a URL that splits batches cannot be told from one that does not.

**A search of recent logs failed.** Before a denial over HTTP, the client was made to read the bridge's logs of the last 64 blocks, and to say "cannot tell" if one had the hash. That cured the test's case.
With 70 more blocks after the deposit, the same test got the same denial. So it did with no more blocks, once the balancer sent `eth_getLogs` to the stopped node too.
Checking the logs against the outbox's hash would cure the second, but no bound cures the first: a stopped node is soon behind by more than any search, and its URL then differs from a sound one only in blocks that are not read.
The search was not kept. At peak, those 64 blocks of Ashgrove hold over 230,000 logs, which each denial over HTTP would have to read, to put the wrong answer off by 13 minutes.

**Withdrawn.** The claim was that a transaction which the nodes deny is on neither ledger, and has moved no money. By the argument above, no client can keep it
through one URL: the balancer and a sound node that never had the transaction send the same bytes.

- The answer is now "no such transfer up to Ashgrove block A and Brindle block B. The nodes show no transaction ...", and it ends with the advice to retry only with the same reference.
- A URL that mixes nodes counts as one faulty node. Listed as one of three, it is outvoted. Listed alone, it is trusted as any lone node is, and its denial can be false.
- Whether an order is paid never rests on a hash. A retry reads the reference's mark at a block's hash, which a node that lacks the block cannot deny.

**Test.** Three such balancers. As one of three, each changes no answer. Alone, each gives the narrower denial, and a retry through it returns the first payment.
