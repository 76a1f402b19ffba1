Status: fixed
Test: go test -C lab ./ledger -count 1 -run '^(TestNoTransactionOrCallGetsAWholeBlocksGas|TestSlowestTransactionKeepsNoBlockWaitingForLong)$'

# One transaction stopped a ledger for minutes

**How it showed.** A loop on `TSTORE` with 2,000,000,000 gas left a follower without a block for 2 min 48 s, and took 5.8 GB on
every node.

**Cause.** A transaction could have a whole block's gas, and the leader looks at its deadline only between transactions.

**Fix.** `max_tx_gas` is 200,000,000 by default, just above the coordinator's largest batch, and `eth_call` and `eth_estimateGas`
get no more. With that much the loop still took 2.3 s of CPU, and others took longer. The limit on work of
[ledgers-15](ledgers-15.md) stops it after 0.2 s.

**Test.** The original transaction is refused. Without the default it was accepted. The second test holds the slowest transaction that was
known to the original's limit on the time between blocks.

**Cost.** A scenario with a larger `flood` raises the limit to fit it, and a transaction's work with it.

**Tried against it.** A second reading held the limit on gas alone to be too little, which led to ledgers-15.
Another attacked that limit, as its file says, and did not break it.
