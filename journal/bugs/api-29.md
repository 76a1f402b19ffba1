Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestEveryAnswerNamesItsBlocksAndWaitsForNoOther|TestACallerThatPassesMinBlockSeesItsOwnPayment|TestAReplicaGoesNoFurtherThanMostOfItsNodes)$'

# After reorgs, a replica denied a transfer that only its fastest node had

**How it showed.** Twice in ten minutes, one honest node of three alone had a block that a reorg replaced. It was then the first to have a deposit, and the replica
gave a 404. Before the fix of [api-26](api-26.md) it gave a 503.

**Cause.** A block that one node had and the ledger dropped looks like an invented one, so that node's blocks were not waited for.

**Fix.** That of [api-27](api-27.md). A denial rests on a block that most nodes have and that was made after the request. Any block that one node had before
is then either indexed or replaced, so it no longer matters whether that node is trusted.

**Test.** That of two reorgs was an expected failure, and passes with the same case.

**Cost.** As api-27.

**Tried against it.** In the test of api-26, a liar that is always a block ahead still cannot keep a 404 from being given, for 78 blocks.
A second reading ran the test again, and read the fix. It found nothing of its own.

**Since then.** A 404 no longer claims to be current, which no replica can prove ([clients-24](clients-24.md)). It names its blocks, and a caller that passes `min_block` is never denied its payment ([api-answers.md](../api-answers.md)).
