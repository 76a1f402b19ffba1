Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestEveryAnswerNamesItsBlocksAndWaitsForNoOther|TestAReplicaThatIsBehindGivesOnlyFinalTransfersAndStatusPages)$'

# A replica was behind after every block that came late, or if its clock was fast

**How it showed.** In a second reading of [api-45](api-45.md). Each block was 8 s old by the replica's clock when it came, and all five feeds had last been read just before it. The replica was `behind`.
By reading, that lasts until the feeds are next read, up to 500 ms for each block, and ends its streams.

**Cause.** Such a block is overdue at once. Since api-45's fix only signers at that very block counted, although they had not been asked since it came.

**Fix.** For 3 s after its newest block has risen, a replica also counts signers at the block before, and at those stamped up to 3 s before the newest.

**Test.** That case, which failed before this fix and not with api-45's undone. After 4 s with no signer at its block, the replica is behind.

**Cost.** A replica that is cut off as it gets a late block may notice 3 s later.

**Tried against it.** The cuts of api-40 and api-45 pass unchanged. Three signers that are heard to be ahead still make it behind at once, by reading.
A second reading saw the test fail with the fix undone, and found nothing more by reading.
Another ran blocks that were 70 s late, with two or three signers that lagged by one or five blocks, or were ahead. It found [api-64](api-64.md).

**Since then.** A replica is behind only while it catches up, or once its block is older than `max_head_age` ([api-answers.md](../api-answers.md)).
