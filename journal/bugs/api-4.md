Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestWhatALiarInventedGoesWithTheLiar$'

# What a lying node invented outlived the node

**How it showed.** A liar's branch released a burn and ran 500 blocks ahead. After it was removed, the replica still said
`released` and `final`, and that it was not behind.

**Cause.** Any head below the tip was taken for lag, the highest node was believed, and a block from the future passed for fresh.

**Fix.** The replica follows the head on whose branch more than half of its nodes are (`ethrpc.Current`), and refuses one from the
future. It follows a lower head if that is fresh and is not one of its own blocks. It counts as current only while its tip is that
head.

**Test.** The liar is removed, is outvoted, or stamps its blocks in the future. The first two fail when lower heads are ignored,
and the second also when the indexer reads from the highest node.

**Cost.** With several nodes, a step takes one more round trip, and each node is asked for its head about twice a second. A
replica stops indexing without more than half of its nodes, so two tolerate no failure.

**Tried against it.** An old head of another branch takes nothing back (`TestAnOldHeadOfAnotherBranchTakesNothingBack`). A second
reading had a liar extend the true branch, which gave a false `final`: [api-22](api-22.md).
