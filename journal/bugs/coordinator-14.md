Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestANonceThatNoBatchCanTakeOverIsUsedUp$'

# Under a node's fee cap, a small transaction blocked all larger ones

**How it showed.** At seed 7021986, an empty transaction went out at a high base fee, and tips then rose above its own. Delivery stopped for good.

**Cause.** With more gas, the cap allows a lower max fee, so no batch could offer enough to replace it. Outbidding a transaction from before a restart also raised the fees of all later ones, to 161 gwei in the test.

**Fix.** When a batch cannot replace such a transaction, the coordinator uses up the nonce with an empty one, at a higher tip in each block. What it takes to replace its own transaction applies to that nonce only.

**Test.** It and the seed fail without the empty transaction. `TestASmallBatchWithAHighMaxFeeDoesNotBlockLargerOnes` in `lab/sim` covers the restart.

**Cost.** An empty transaction, and a block.

**Tried against it.** A second reading ran the test and read the fix, and found nothing. 3,000 new seeds passed.
