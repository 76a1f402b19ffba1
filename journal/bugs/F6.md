Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestScaleLargeBlocksAreReadInPages$'

# One huge block stopped every API replica

**How it showed.** After a block of 72,000 deposits, both replicas stayed at the block before, and answered 503 for good.

**Cause.** The indexer read a block's logs in one request, and the reply was over the limit.

**Fix.** It asks for a few chunks of one lane at a time, so no reply depends on what the block holds. It stages the pages in the
database, and shows the block once it is whole.

**Test.** It fails with "the response is too large" when the queries leave out the lane and chunks. The original case was rerun on
a network: the replica had all 72,000 deposits 13 s after their block.

**Cost.** A few more queries for each block.

**Tried against it.** The test restarts the indexer after every page. `TestAHalfReadBlockMayBeReplacedOrLackALog` replaces the block
meanwhile. A second reading read the fix and ran its test, and tried nothing else.
A further reading ran the test with 2,049 deposits and a node that gives 300 logs at most, on both databases. It passed.
