Status: open
Test: go test ./internal/api -count 1 -run '^TestANodeIsStillWaitedForAfter(AReorg|TwoReorgs)$'

# After reorgs, a replica denies a transfer that only its fastest node has

**How it showed.** One honest node of three alone had a block that a reorg replaced. It was then the first to have a deposit, and the replica
gave a 404. Before the fix of [api-26](bug-api-26.md) it gave a 503.

**Cause.** A block that one node had and the ledger dropped looks like an invented one, so that node's blocks were not waited for.

**Why it is open.** It now takes two such blocks within ten minutes, so one reorg no longer does it, but two still do. The denial ends when a second
node has the block, and after `max_head_age` at the latest. Always waiting would let one liar keep a replica behind for ever, which is api-26.

**Test.** That of one reorg failed before the change. That of two is expected to fail.

**Cost.** A liar keeps a replica behind for two claims, where it was one.

**Tried against it.** The test of api-26 passes unchanged.
A second reading, of the code alone, found nothing more.
