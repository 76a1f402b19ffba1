Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestRealChains$/Arbitrum'

# On Arbitrum, 20 of 410 deposits were minted

**How it showed.** The Minter took one delivery in 12 s. Each revert was taken for a rival's doing and outbid, until the node refused the fee.

**Cause.** There, `block.number` is the parent chain's. The gas for a batch or a pause also left out the charge for data.

**Fix.** The contracts ask ArbSys for the chain's own number. The coordinator learns the charge for data, and the monitor estimates its pause.

**Test.** 410 deposits on a ledger with Arbitrum's block numbers and data charge, within 60 s and with no rise in the tip. The original case was seen at 7c56a28 on anvil. The contracts'
change was not undone to see this test fail, and no Arbitrum node was run.

**Cost.** A new deployment is needed.

**Tried against it.** A second reading ran the test and read the coordinator's part. It did not undo the contracts' change either.
A further reading did, with new bindings, and the test failed with `AlreadyDeliveredInThisBlock`.
