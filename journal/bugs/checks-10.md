Status: fixed
Test: go test -C lab ./ledger -count 1 -run '^TestCallWithMillionsOfArgumentsCostsANodeLittle$'

# One call took 2.5 GB from a node

**How it showed.** In a further reading of [ledgers-8](ledgers-8.md), on the demo's network. An `eth_simulateV1` of 15 MB, with 4,900,000 empty calls, took a node from 615 MiB to 2,578 MiB, and 13 s to refuse.
Millions of parameters or topics had taken it from 228 MiB to those 615.

**Cause.** That fix bounds the calls of a batch. The arguments of one call are also decoded whole before they are counted.

**Fix.** A request with 200,000 commas or more, after its batch is cut, gets a 413. A WebSocket that sends one is closed.

**Test.** That request, over HTTP and a WebSocket, and behind `/provider`. One with 100,000 calls must still reach go-ethereum. It failed without the fix.

**Cost.** Commas in strings count too.

**Tried against it.** The package's other tests, by its author. A second reading found that nested values escaped the count: [checks-12](checks-12.md).
It found no honest caller near the limit. By reading, the largest requests are the load's batches of 250 transactions and a query for 1,000 topics, with about 1,000 commas each, and the SDK sends no batches.
A batch of 1,000 transactions in 15 MB, a query for 4,000 topics and a batch of 1,000 queries for 64 topics each all reached go-ethereum. So did 199,000 simulated calls, for which the node peaked at 394 MiB.
