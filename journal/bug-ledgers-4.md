Status: open
Test: go test -C lab ./ledger -count 1 -run '^(TestNoTransactionOrCallGetsAWholeBlocksGas|TestSlowestTransactionKeepsNoBlockWaitingForLong)$'

# One transaction stopped a ledger for minutes

**How it showed.** A loop on `TSTORE` with 2,000,000,000 gas left a follower without a block for 2 min 48 s, and took 5.8 GB on
every node.

**Cause.** A transaction could have a whole block's gas, and the leader looks at its deadline only between transactions.

**Fix.** In part. `max_tx_gas` is 200,000,000 by default, just above the coordinator's largest batch, and `eth_call` and `eth_estimateGas`
get no more. With that much the loop takes 2.3 s of CPU, and the nodes peaked at 1 GB at most. The seconds that one transaction
can still take are [bug-ledgers-15](bug-ledgers-15.md), which is open.

**Test.** The original transaction is refused. Without the default it was accepted.

**Cost.** A scenario with a larger `flood` raises the limit to fit it.

**Tried against it.** A second reading holds this to be narrowed and not fixed. The minutes and the gigabytes are gone, but the
original test allowed 6 s between blocks, and the same kind of transaction still takes longer. The second test shows that, and is
marked as expected to fail.
A third reading tried cancelling the EVM and limiting `MODEXP`, and neither was enough: see [bug-ledgers-15](bug-ledgers-15.md).
