Status: limit
Test: go test ./internal/services/coordinator -count 1 -run '^(TestADearCrowdThatOnlyOneNodeShowsInTimeCostsOneBlockMore)$'

# If most of a coordinator's Ashgrove nodes lag by about one block, a sudden crowd above 70 gwei costs two blocks

**Found by** the fix of [coordinator-77](coordinator-77.md), of which it is the rest.

**How it shows.** In the model, with a lag of 12 s and a crowd that tips 160 gwei, releases lose two blocks. No transfer is wrong.

**Cause.** One node's word counts only up to a sixteenth of `max_fee_gwei` while the others are up and lack only the head. That takes a lag of over 9 s. Nodes that are two blocks behind have no say.

**Why it is a limit.** Take a true crowd at 400 gwei, and a crowd at 2 gwei of which the one current node says 400. Every answer is the same in both until the next block is made.
To be on time in the first, a coordinator must pay over 400 in the second, which is [coordinator-73](coordinator-73.md). For that block, any rule only chooses the bound.
A later reading and eight blind bumps were tried for coordinator-77. The first changed nothing at this lag, and the second tipped 500 gwei against a crowd of 20.

Raising the share was tried too. At a quarter of `max_fee_gwei` this case is on time, but a liar beside a node that lags takes the tip from 70 gwei to 281 against a crowd of 5. With no bound it takes it to 500.
`TestALiarBesideNodesThatLagNeitherSetsTheTipNorHidesACrowd` forbids both, and lost money is worse than a lost block.

**What to do.** Replace nodes that lag. The bound rises with `max_fee_gwei`.

**Test.** In that case releases are at most one block late, and catch up. docs/limits.md states it.

A second reader checked that argument, and found no hole in it.
