Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestEveryAnswerNamesItsBlocksAndWaitsForNoOther|TestACallerThatPassesMinBlockSeesItsOwnPayment|TestAReplicaGoesNoFurtherThanMostOfItsNodes)$'

# A replica whose slow clock is set right during a request could deny a deposit

**How it showed.** It breaks Q2. In a second reading of [api-62](api-62.md), whose fix leaves it. The clock is 22 s slow at the request, as after a suspension, and is set right before the signers are next asked.
Ashgrove's nodes are catching up, and give a block that is 14 s old. The replica answers 404 for a deposit in the block after that, which was made before the request.

**Cause.** `denyLate` added the signers' lead to the time of the request by the wall clock. The lead is of the clock as it was set since, and so is zero.

**How far it goes.** By reading, the clock must be set in the second or so before that comparison, and only the requests that wait then are affected. If a ledger's newest block is overdue by the true time, the replica is `behind`,
and gives a 503: it did when Brindle's nodes lagged too. So the block that it lacks is a few seconds old.

**Fix.** The request's time is also counted back from the comparison by the monotonic clock, as in the client ([clients-46](clients-46.md)). The later of the two times counts, so no denial comes sooner than before.

**Test.** That case, which gives the 404 without the fix. The deposit must be found once its block arrives.

**Cost.** If the clock jumps ahead during a request, a denial may wait longer or become a 503.

**Tried against it.** The API's other tests. In a second reading, the test failed with the fix taken out, and passed 40 runs with the race detector on crowded cores.
By reading alone, a clock that is set back, or set during the comparison, and a suspension after the request, can only make a denial wait longer.
A further reading ran three new cases: the clock is set 38 s too far, set right and then back, or set an hour ahead and then right. Each gave a 503, and none a 404.

**Since then.** A 404 no longer claims to be current, which no replica can prove ([clients-24](clients-24.md)). It names its blocks, and a caller that passes `min_block` is never denied its payment ([api-answers.md](../api-answers.md)).
