Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestCoordinatorsStartNoFeeWarInBlocksThatAreTooSmall$'

# In blocks that were too small, a coordinator outbid itself and its twin

**How it showed.** In a model whose blocks held less than the traffic, the tip rose by half in every block, to 219 gwei within 18 blocks, and nothing more was delivered for it.

**Cause.** After a full block, the coordinator compared the block's median tip with what it would offer next. That falls after each success, so its own batches seemed to have outbid it.
One that was left out for the other coordinator's batches also offered half as much again.

**Fix.** A median counts only if it is above what we paid in that block. If a rival delivered half a block's arrivals to the Vault, its tip is matched and not exceeded, and our batches are sent again unchanged.

**Test.** Two coordinators, for 15 such blocks. It fails without the fix. A much slower rise remained, as [coordinator-15](coordinator-15.md).

**Cost.** While blocks are full, a rival that pays as much as we do and does half the work can come first. A node that cannot give the median tip then leaves us at our own.

**Tried against it.** A second reading ran slow rivals in nearly full blocks, which broke P5 with and without this fix ([coordinator-18](coordinator-18.md)). Without it, the tip again reached 219 gwei.
