Status: open
Test: go test ./client -count 1 -run '^(TestARetryGetsPastTheStuckTransactionOfAnEarlierRun|TestARetrySpeedsUpOnlyItsAccountsOwnCallsToTheBridge|TestARetryFindsItsOwnStuckTransactionInAHiddenPool)$'

# A retry waits behind the stuck transaction of an earlier run

**How it showed.** A run sends a payment and is stopped, and the base fee then more than doubles. The retry took the next nonce and raised
only its own fee, so it waited until the fee fell or the pool dropped the first. Nothing is paid twice.

**Cause.** The client kept no state, and standard JSON-RPC cannot show which transaction holds a nonce.

**Fix.** A payment that is held up asks `txpool_contentFrom`. An earlier call of the clients to the bridge, or an approval of it, that the account has
signed and that has not changed for six blocks is sent again as it is, with a higher fee. That cancels nothing.

It also asks `eth_getTransactionBySenderAndNonce`, which reth serves without its `txpool` methods, and it asks every listed node.

A hosted geth serves neither, but every node gives a transaction by its hash. So the client notes each hash before it sends, in memory and in `Config.SentDir`, which the commands set to the user's cache folder.
It asks for those of the stuck nonce. One counts only if every node that answers still has it, because a node without it may hold a wallet's replacement. It then passes the same checks as one from a mempool.

**Still open** if no listed node serves either method and the retry does not have the hash, as on another machine, or in a Go program that has restarted without `SentDir`. No safe fix is possible there. Take two pools, in which the nonce is held by an earlier
run's payment and by a wallet's transfer, with the same gas and fees. The account's nonces and balance are the same in both, and so is the answer to any
replacement. The pending block has neither, since neither can pay the base fee. A subscription shows only what arrives later. Every other standard
call needs the hash, which depends on the earlier run's order, time, gas and fees. So whatever gets past the first also cancels the second.
When the call times out, its error names the nonce. Another account can still `Submit` the order.

**Test.** The first test has such a node, and is expected to fail. The second failed on the code before the fix, and so did
`TestARetryFindsTheStuckTransactionByItsNonce`, whose node is a stub. `TestARetryGetsAStuckPaymentThrough` in `lab/e2e/anvil` runs the command against geth.
The third has two nodes that show a transaction only by its hash. Without the lookup, its cases of the same client, a new process and an unusable folder fail. In the others a wallet has replaced the payment at one node or both, and is left alone.
`TestARetryGetsAStuckPaymentThroughAHiddenPool` runs the command against geth without its `txpool` methods. That test writes the earlier run's hashes itself.

**Cost.** The retry's own transaction reverts once the earlier one has paid, which wastes its gas. The lab's ledgers now serve the method.
The commands write an empty file for each transaction, and delete it at a later payment, once its nonce is used.

**Tried against it.** A transaction that the node made up, an approval of somebody else and a plain transfer are left alone. anvil drops a
transaction that cannot pay the base fee, so nothing sticks there.
A further reading found [clients-20](clients-20.md), [clients-21](clients-21.md) and [clients-25](clients-25.md), and by reading no way to have
a call signed that the account had not signed before.
A second reading checked the proof, which holds for a client that keeps no state. A mark in a transaction's fee, read back from the text of geth's overdraft error, could tell
the two pools apart on that one kind of node. It would not show the call, which could then only be cancelled, and it was not built.
Two ways without any state were weighed, and not built. Gas, fees and expiry could be rounded so that a retry can guess the hash, but that takes hundreds of signatures and requests, and finds only the same order.
The first offer could be `max_fee_gwei`, which no base fee outgrows, but the balance would have to cover that for every pending payment, and its tip could never be raised.
A second reading of the remembered hashes found [clients-55](clients-55.md). By reading, a folder that is missing, read-only or shared can only make a payment wait, since it holds no more than hashes, and its files go once their nonces are used.
