Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^TestNodesThatWithholdOrChangeAReceiptHideNoDeposit$'

# One node of three had the client deny a deposit that had been minted

**How it showed.** The first node gave the receipt without its logs. `Status` and `Wait` said that the transaction "neither sent nor delivered a transfer".

**Cause.** The vote of [rpc-3](rpc-3.md) checked only a delivery or an end, and no such denial.

**Fix.** That answer is traced again by the vote too.

**Test.** Its case "without logs" failed before the change.

**Cost.** With several nodes, asking about a transaction that has no transfer takes twice the round trips, and waits until most have its block.

**Tried against it.** The client's other tests. A lone node was still believed while most are out of reach ([rpc-5](rpc-5.md)).
A second reading, in memory, had one of Brindle's two nodes stop before a burn whose debt was later paid. The client could not tell of that payment, and did
not deny it. It still answered for a transaction on Ashgrove that had moved nothing.
