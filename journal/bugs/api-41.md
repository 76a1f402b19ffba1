Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestATagOfAnotherBranchMakesNothingFinal$'

# The API called a mint final by the tag of the branch that had replaced it

**How it showed.** In a further reading of the indexer. Brindle was final by a tag. A reorg removed a mint, and the tag passed its height before the node had announced the new head.
The transfer was `minted` and `final`, and a webhook's receiver got a `final` event.

**Cause.** The index took only the number of the tagged block, and applied it to the branch that it held.

**Fix.** A node's tag counts only if the node holds the index's block when asked afterwards (`Ancestry.TagsOn`), as in [rpc-21](rpc-21.md).

**Test.** That case, with one node. It failed without the fix.

**Cost.** Under a tag, each reading of it takes one more header from each node, and one more round trip. That is once for each block, and twice a second in between.

**Tried against it.** The cases of rpc-21, with three nodes. By reading, a load balancer that sends the two requests to nodes on different branches got past it, until [api-52](api-52.md) was fixed.
The outside check's story `move`, which has a tag, reorgs and a wiped replica, kept every check.
A second reading saw its test fail with the fix undone. It showed the load balancer's case ([api-52](api-52.md)), and the same bug in the signer ([signer-30](signer-30.md)).
