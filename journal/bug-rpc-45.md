Status: open
Test: go test ./client -count 1 -run '^TestALoadBalancerThatChoosesByTheHashDeniesNoDeposit$'

# A load balancer that chooses a node by the hash can deny a transaction

**How it shows.** It is what the fix of [rpc-40](bug-rpc-40.md) leaves. A balancer splits or refuses batches. It sends every request that names one hash to a node that lags, and those for the newest
transactions to a current one. The client then says that neither ledger has it. With several URLs, more than half must do so or lie. Nothing is paid twice, if the order is retried with its reference.

By reading, a cache of the empty reply has the same effect. So has a gateway that spreads one WebSocket over several nodes, which also gets past the fix of [rpc-37](bug-rpc-37.md).

**Cause.** Such a URL gives the very replies of a sound node to every request but those that name the hash. To those it gives the replies of a sound node that never had the transaction.

**Why it is open.** So no request for the hash can tell the two apart, and nor can one for any other hash. The contracts' state has no transaction hashes, and logs cannot be filtered by one.
That leaves reading every block since the deployment, or never denying a transaction through any URL. Either would take the answer away from everyone, and not only in a rare setting.
A batch ([rpc-39](bug-rpc-39.md)) and control requests (rpc-40) were tried, and cure the other balancers. WebSockets could get the same checks, at the costs that those entries give, but then no URL would avoid those costs.
A later reading found no narrower "cannot tell": a URL that splits batches cannot be told from one that does not. Searching the bridge's recent logs for the hash would catch a node that lags by less than the search, and no other.
It would add those logs, 300 or more for each second at peak, to every denial over HTTP, and was not built.

**Until then.** List the nodes themselves, or have the balancer drop a node that lags.

**Test.** The first case, as an expected failure.
