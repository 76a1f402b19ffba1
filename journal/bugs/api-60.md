Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestANodesTagCountsOnlyOnItsOwnBranch$'

# The old tag of a stopped node behind a load balancer was linked anew each time

**How it showed.** In a second reading of [api-52](api-52.md). Every second request for the tag went to a node that had stopped 29,900 blocks before, on the same branch.
Ten blocks took 149,120 requests. By reading, the API indexes nothing during each such link, and the distance only grows.

**Cause.** The old tag was linked to the head, and the next current one made the link forget those headers.

**Fix.** A tag under the last that was linked for that URL counts if the block descends from that newer one, which had made more final. If it does not, the older tag is linked as before.

**Test.** That case, which failed without the fix and now takes under 200 requests. After a reorg of the newer tag's block, an older tag of the old branch is refused.

**Cost.** None. If the first tag after a start is the old one, it is still linked. A view, which uses the tagged block's hash, links every tag as before.

**Tried against it.** The tests of the index, the API and the signer.
A second reading saw the test fail with the fix undone. In 300 random histories of tags and blocks on three branches, with failed and mixed replies, nothing became final that no tag of the block's branch had reached,
and no true tag was refused. It found [api-63](api-63.md).

**Since then.** The index no longer links a tag by parent hashes. It takes the tag from the nodes that hold its block, which reads no run of headers ([answers.md](../answers.md)).
