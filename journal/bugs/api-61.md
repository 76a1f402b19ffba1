Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestANodesTagCountsOnlyOnItsOwnBranch$'

# An index that was catching up near the tag read the headers up to the head again and again

**How it showed.** In a second reading of [api-52](api-52.md). A tag 7,200 blocks back was linked in turn to the head and to a block just past the tag, as an index does that catches up on an archive node.
Ten rounds took 65,452 requests for 7,850 blocks. By reading, a provider that needs longer for those than the ledger does for 64 blocks makes every page of logs wait for them.

**Cause.** The link to the older block forgot the headers that were over 1,024 blocks after it.

**Fix.** Only headers under a link are forgotten. A header with another number than was asked for, which would now stay, is not kept.

**Test.** That case, which failed without the fix and now takes under 9,000 requests. It drives the link, and not an index.

**Cost.** Those headers stay in memory, within the same bound.

**Tried against it.** The tests of the index, the API and the signer.
A second reading saw the test fail with the fix undone. The random histories of api-60, whose blocks come in any order, found nothing.

**Since then.** The index no longer links a tag by parent hashes. It takes the tag from the nodes that hold its block, which reads no run of headers ([answers.md](../answers.md)).
