Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^TestNodesThatWithholdOrChangeAReceiptHideNoDeposit$'

# The vote on receipts hid a delivery whose receipt was too large for some nodes

**How it showed.** One node of two, or two of three, refused a deposit's receipt as too large. The client followed the deposit until it was minted,
and from then on could not tell.

**Cause.** Since [rpc-3](rpc-3.md) most nodes must give the receipt, but the logs stood in for it only when no node gave it.

**Fix.** They also stand in when the vote fails. The logs are voted on too.

**Test.** Its two cases "too large" failed before the change.

**Cost.** Two more requests when that vote fails.

**Tried against it.** The client's other tests. A second reading, in memory, had the vote on every receipt fail. The logs of two nodes then showed a
deposit and the payment of a debt. When a node named a false block for the transaction, the client could not tell.
