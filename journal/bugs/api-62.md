Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestEveryAnswerNamesItsBlocksAndWaitsForNoOther|TestACallerThatPassesMinBlockSeesItsOwnPayment|TestAReplicaGoesNoFurtherThanMostOfItsNodes)$'

# After its machine was suspended, a replica denied a deposit by its old check of the time

**How it showed.** In a second reading of [clients-24](clients-24.md). A replica, its clocks and its nodes stood still for 22 s just after the signers had confirmed the time. It gave a 404 for a deposit that was in a block.

**Cause.** A comparison with the signers' clocks counted for 10 s, by a clock that had stopped too.

**Fix.** A denial needs a comparison that began after the request.

**Test.** That case, which failed without the fix.

**Cost.** A denial can take a second more, while it waits for its blocks anyway. There are no more requests.

**Tried against it.** The API's other tests, and the end-to-end ones.
In a second reading the test failed, with the 404, once an earlier comparison counted again. It then set the clock right during the request. That gave a 503 while both ledgers' nodes lagged, and [api-106](api-106.md) when only Ashgrove's did.

**Since then.** A 404 no longer claims to be current, which no replica can prove ([clients-24](clients-24.md)). It names its blocks, and a caller that passes `min_block` is never denied its payment ([api-answers.md](../api-answers.md)).
