Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^TestEachDebtShowsWhatWasPaidAndStruckAndByWhichTransaction$'

# The client of a retired Vault gave no denial on a quiet ledger, if an earlier Vault had paid a debt

**How it showed.** In a second reading of [rpc-55](rpc-55.md), with no fault. With the second of three Vaults in its deployment file, and a sound HTTP node, a status of an unknown hash said that "the node lacks the log".

**Cause.** It looked for the last payment of every Vault, its predecessors too, and only back to the block in which its own was deployed.

**Fix.** It leaves out its predecessors, which paid none of its transfers.

**Test.** For each of three Vaults, a denial by a sound node, and none of the last one's payment by a node that stopped before it. It failed without the fix.

**Cost.** None.

**Tried against it.** The test of rpc-55. A second reading saw the test fail without the fix. Of four Vaults, it let each of the first three pay the debt, stopped a node at each point before that, and asked every Vault's client for the payment.
In those 24 cases, the stopped node denied it only to a later Vault's client, as a sound node does. It found [rpc-61](rpc-61.md), which is older.

**Since then** the Go client has lost its proofs against load balancers, and counts a URL that mixes nodes as one faulty node ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.

**Since then.** The contracts record this, and [the client reads it from their state](../client-by-state.md). The code and the test described above are gone, and the `Test:` line names the test that replaces it.
