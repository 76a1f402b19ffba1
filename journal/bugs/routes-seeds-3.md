Status: fixed
Test: go test -C lab ./sim -run TestSeedsThatOnceFailed

# More seeds with several routes

Of 3,000 seeds from 2000200000, at 2fc12972, one failed. It lost no money.

## 2000202614: a claim reverted behind the same coordinator's later claim

A coordinator sent a claim with nonce 19, behind a batch with nonce 18. The node took the claim and answered with an error. The ledger then made no block for hours, so the coordinator gave the batch up,
and sent a claim with nonce 18. That one succeeded, and the first reverted with `NothingToClaim`, which cost its gas.

A sender cannot know that a node took what it refused, and the judge already accepts a delivery that reverts because the batch ahead of it was lost. It now accepts a claim's revert in the same way,
only if the same account's claim for the same lane succeeded with the nonce of a transaction that the plan had ahead. The product did not change.
