Status: open
Test: go test ./client -count 1 -run '^(TestARetryGetsPastTheStuckTransactionOfAnEarlierRun|TestARetrySpeedsUpOnlyItsAccountsOwnCallsToTheBridge)$'

# A retry waits behind the stuck transaction of an earlier run

**How it showed.** A run sends a payment and is stopped, and the base fee then more than doubles. The retry took the next nonce and raised
only its own fee, so it waited until the fee fell or the pool dropped the first. Nothing is paid twice.

**Cause.** The client keeps no state, and standard JSON-RPC cannot show which transaction holds a nonce.

**Fix.** A payment that is held up asks `txpool_contentFrom`. An earlier call of the clients to the bridge, or an approval of it, that the account has
signed and that has not changed for six blocks is sent again as it is, with a higher fee. That cancels nothing.

**Still open** on a node that does not serve that method, as hosted nodes may not, and as geth does only if `txpool` is among its APIs.
The nonce could then only be replaced blindly, which might cancel something else that the account sent. Its hash cannot be worked out
either, since it depends on the fees and the time of the earlier run. When the call times out, its error names the nonce.

**Test.** The first test has such a node, and is expected to fail. The second failed on the code before the fix.
`TestARetryGetsAStuckPaymentThrough` in `lab/e2e/anvil` runs the command against geth.

**Cost.** The retry's own transaction reverts once the earlier one has paid, which wastes its gas. The lab's ledgers now serve the method.

**Tried against it.** A transaction that the node made up, an approval of somebody else and a plain transfer are left alone. anvil drops a
transaction that cannot pay the base fee, so nothing sticks there.
A further reading found [clients-20](bug-clients-20.md), [clients-21](bug-clients-21.md) and [clients-25](bug-clients-25.md), and by reading no way to have
a call signed that the account had not signed before.
