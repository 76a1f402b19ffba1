Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestOneLiarOfThreeCannotKeepAReplicaBehind$'

# One lying node of three kept a replica behind for ever

**How it showed.** The node always claimed a block after the true one, stamped 3 s later. Every look-up of something absent was a 503.

**Cause.** Since [api-22](api-22.md) the index takes only the blocks that most nodes have, but the replica still waited for the
newest block of any node, in case the others lagged.

**Fix.** It remembers the block that a node had ahead of the rest. If the ledger passes two of them by within ten minutes, the replica does not wait for that node's
blocks for ten minutes, and each further such block renews that.

**Test.** A claim of the next block, and of a far one. It fails when the node is still waited for.

**Cost.** A liar keeps the replica behind until two of its claims are refuted, which takes up to `max_head_age` and a block for each.

**Tried against it.** A second reading had an honest node distrusted after a reorg, and a deposit denied ([api-29](api-29.md)).
