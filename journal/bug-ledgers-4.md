Status: fixed
Test: go test -C lab ./ledger -count 1 -run '^TestOneTransactionNeitherStopsALedgerNorExhaustsItsNodes$'

# One transaction stopped a ledger for minutes

**How it showed.** A loop on `TSTORE` with 2,000,000,000 gas left a follower without a block for 2 min 48 s, and took 5.8 GB on
every node.

**Cause.** A transaction could have a whole block's gas, and the leader looks at its deadline only between transactions.

**Fix.** `max_tx_gas` is 200,000,000 by default, just above the coordinator's largest batch, and `eth_call` and `eth_estimateGas`
get no more. Cancelling the EVM at a deadline was rejected: it does not stop a precompile or code without jumps, a busy machine
would drop honest transactions, and the attacker would pay nothing.

**Test.** The loop is refused with a block's gas, and with the most that is allowed stays within the 5 s and 2 GB. Without the
default, the first was accepted.

**Cost.** A scenario with a larger `flood` raises the limit to fit it. Whoever pays for the gas can still make blocks late by
seconds.
