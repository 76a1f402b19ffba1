Status: open
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDK(GetsPastTheStuckTransactionOfAnEarlierRun|FindsItsOwnStuckTransactionInAHiddenMempool)$'

# A retry waits behind the stuck transaction of an earlier run

**How it showed.** It was found by reading. If the base fee outgrows a transaction that an earlier run left in the mempool, a
retry takes the next nonce, and raises its own fee to no effect. Nothing is paid twice.

**Cause.** A call watched only its own transaction, and no standard call shows which transaction holds a nonce.

**Fix.** In part. After ten blocks, the SDK asks the node for that transaction with `txpool_contentFrom` and `eth_getTransactionBySenderAndNonce`. If it is a payment or an
approval such as the clients send, and bears the account's signature, the SDK sends the same call again at the present fees.
Another program's transaction is left alone, since that program might pay again once its hash had vanished. A `Trestle` also remembers the hashes that it has sent,
and asks for those with `eth_getTransactionByHash`. One counts only if no node denies it. **On a node that serves neither method, a program that has restarted still waits.**
Without the hash [no safe fix is possible](clients-13.md), and the SDK has nowhere to keep it: that would take a new setting. After 50 blocks the call ends with an `UnconfirmedError` that names the nonce.

**Test.** `stuck_payment` fails without the fix, and `stuck_payment_by_nonce` has a node with only the second method. `remembered_payment` fails without the lookup by hash. In `remembered_and_cancelled`,
one of two nodes holds a replacement, and nothing is signed again. `hidden_mempool` retries with a new `Trestle`, and is expected to fail.

**Cost.** Two requests for each block that a call is held up beyond ten. The retry's own transaction reverts if the earlier one
pays the order.

**Tried against it.** A plain deposit at that nonce (`stuck_stranger`) and a call that the node invents (`lying_mempool`) are not
signed. By hand, it replaced an underpriced transaction in stock geth's pool.
A second reading found [sdk-9](sdk-9.md). By reading, a node can have only a call signed again that the account has signed under that
nonce. A program that calls `depositMany` itself with the same key cannot be told from a client.
A further reading checked only the proof, which is that of clients-13.
