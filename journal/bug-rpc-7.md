Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^TestNodesThatWithholdOrChangeAReceiptHideNoDeposit$'

# One node of three had the client deny a deposit that had been minted

**How it showed.** The first node gave the receipt without its logs. `Status` and `Wait` said that the transaction "neither sent nor delivered a transfer".

**Cause.** The vote of [rpc-3](bug-rpc-3.md) checked only a delivery or an end, and no such denial.

**Fix.** That answer is traced again by the vote too.

**Test.** Its case "without logs" failed before the change.

**Cost.** With several nodes, asking about a transaction that has no transfer takes twice the round trips, and waits until most have its block.

**Tried against it.** Only by its author, with the client's other tests. A lone node is still believed while most are out of reach ([rpc-5](bug-rpc-5.md)).
