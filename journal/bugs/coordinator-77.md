Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^(TestACrowdIsOutbidAlthoughMostNodesAreABlockBehind|TestALiarBesideNodesThatLagNeitherSetsTheTipNorHidesACrowd)$'

# If most of a coordinator's Ashgrove nodes lag by over 7 s, a sudden crowd costs two blocks

**Found by** the coordinator's model of a market. It was what was left of [coordinator-76](coordinator-76.md).

**How it showed.** With a lag of 12 s and a crowd at 20 gwei, releases waited 35 or 36 s.

**Cause.** One node of three could not set a block's tip, and a second got the block too late for a bump to reach the next.

**Fix.** When the wait of [coordinator-79](coordinator-79.md) ends unconfirmed, the highest answer counts, up to a sixteenth of `max_fee_gwei`. By default the bid then reaches 70 gwei. A dearer crowd is [coordinator-112](coordinator-112.md).

**Test.** The first was an expected failure. The second bounds what a liar gains. It was not played on real processes.

**Cost.** While no two nodes agree on a full block for 9 s, a liar can raise the bid after a lost block to those 70 gwei. Before, it could not.
