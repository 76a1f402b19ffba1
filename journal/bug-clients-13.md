Status: open
Test: go test ./client -count 1 -run '^(TestARetryGetsPastTheStuckTransactionOfAnEarlierRun)$'

# A retry waits behind the stuck transaction of an earlier run

**How it showed.** A run sends a payment and is stopped, and the base fee then more than doubles. The retry takes the next nonce and
raises only its own fee, so it waits until the fee falls or the pool drops the first. Nothing is paid twice.

**Cause.** The client keeps no state, and standard JSON-RPC cannot show which transaction holds a nonce. To replace it blindly could
cancel something else that the account sent.

**Fix.** None yet. When the call times out, its error names the nonce, which a wallet can speed up or cancel.

**Test.** It is expected to fail: after 60 blocks, the client has not replaced the stuck nonce.

**Cost.** None.

**Tried against it.** geth's `txpool_contentFrom` would show the transaction, but a hosted node need not serve it. That was not tried.
