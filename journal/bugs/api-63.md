Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestANodesTagCountsOnlyOnItsOwnBranch$'

# A stopped node's tag was still linked anew if the current tag was past the block

**How it showed.** In a second reading of [api-60](api-60.md). The tag followed the head closely, and was a block past the one that was being indexed. Every second request for it went to a node that had stopped 29,900 blocks before.
Five blocks took 149,525 requests.

**Cause.** The newer tag stood in for the old one only if it was at or under the block.

**Fix.** It also does if it is up to 1,024 blocks past it. All of that block's branch is then final.

**Test.** That case, which failed without the fix and now takes under 200 requests.

**Cost.** None.

**Tried against it.** By its author: the 300 random histories of api-60.

**Since then.** The index no longer links a tag by parent hashes. It takes the tag from the nodes that hold its block, which reads no run of headers ([answers.md](../answers.md)).
