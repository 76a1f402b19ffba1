Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestEveryAnswerNamesItsBlocksAndWaitsForNoOther|TestACallerThatPassesMinBlockSeesItsOwnPayment|TestAReplicaGoesNoFurtherThanMostOfItsNodes)$'

# A replica that was cut off with its only node denied a new transfer

**How it showed.** With one listed node, a deposit that was in a block was a 404 for up to half of `max_head_age`.

**Cause.** Until its next block is overdue, a node that is cut off answers exactly as a current one does.

**Fix.** Before a 404 or an empty list, the replica waits up to 6 s for the next block of each ledger that has one listed node, and looks
again. Without that block it answers 503. [api-27](api-27.md) has since replaced that with a stricter wait, for any number of nodes.

**Test.** By ID, by transaction and in a list. The first was a 404 before the fix.

**Cost.** With one node, a denial takes up to 6 s, about half are a 503 on a ledger of 12 s blocks, and an idle ledger gives none.

**Tried against it.** The network tests of the API, the SDK and the web app, which list one node. A second reading reran the test under `-race` and read the fix, and found nothing.

**Since then.** A 404 no longer claims to be current, which no replica can prove ([clients-24](clients-24.md)). It names its blocks, and a caller that passes `min_block` is never denied its payment ([api-answers.md](../api-answers.md)).
