Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestANodesTagCountsOnlyOnItsOwnBranch$'

# A voted view took the tag of another branch for its own

**How it showed.** In a further reading of [rpc-5](rpc-5.md). Three nodes agreed on a block. A reorg replaced it and the tag passed its height, and the view then gave that block as tagged.
So did a view of which one node had seen the reorg, and another lied. The client and `trestle admin` take `final` from that answer.

**Cause.** The vote was on the tags' numbers alone. A lower number led to a read on the view's branch, but one at or past the view's block did not.

**Fix.** A node's tag counts only if it holds the view's block afterwards. If too few do, the error says that the ledger has moved.

**Test.** Both cases failed without the fix. A tag that passes the block on its own branch counts, and one node with a branch of its own changes nothing.

**Cost.** One more header from each node, and one more round trip, for each reading of a tag.

**Tried against it.** The tests of the client, the audit and the admin's commands.
A second reading saw its test fail with the fix undone. A load balancer got past it, until [rpc-35](rpc-35.md) was fixed.
