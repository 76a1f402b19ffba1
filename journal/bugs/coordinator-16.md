Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestSeedsThatOnceFailed$/^(8002679|8003169)$'

# Two batches that could have been known to revert

**How it showed.** At seed 8002679, a distant coordinator sent the Minter a batch behind one whose room a rival had since spent. At seed 8003169, one sent a block of batches to a paused token.

**Cause.** The first batch's reach was taken from its plan. The second forgot that abandoned batches had been included, because some before them in the block had succeeded.

**Fix.** Nothing follows a batch to the Minter that will fall short. The next batch is simulated whenever the last one included was abandoned. One that needs the next block's room cannot be,
and goes only if the head has a delivery and no failure of ours.

**Test.** Both seeds fail without the fix. The second case is also `TestSimulatesAfterAnAbandonedBatchFollowsOneThatSucceeded`.

**Cost.** A block, in each case.

**Tried against it.** A second reading ran both seeds and read the fix. 3,000 new seeds passed.
