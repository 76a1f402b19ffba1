Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^(TestALateTipCountsIfALiarAloneAnswersItsRepeat|TestALiarBesideNodesThatLagNeitherSetsTheTipNorHidesACrowd)$'

# A liar that alone answers the repeat of a rereading hides a late tip

**Found by** the coordinator's model of a market, after the fix of [coordinator-90](coordinator-90.md).

**How it showed.** With lags of 5 and 7 s, and a liar that sometimes had the only say, releases waited up to 36 s.

**Cause.** The lower of two readings counted, so a liar's zero spoiled the few that showed the crowd.

**Fix.** That rule is gone: see [coordinator-79](coordinator-79.md). A confirmed reading ends the wait, and until then a lower one takes nothing back.

**Test.** The first was an expected failure. No reading is repeated at once any more, so its liar now has the only say in every second reading.

**Cost.** That of coordinator-79.
