Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestAFloodOfLookUpsIsAnsweredWithinTheNodeRate|TestAFewClientsCannotTakeAllOfTheNodes)$'

# Denials that went on together took all of `node_rate`

**How it showed.** In a second reading of [api-27](api-27.md). Nine clients ask for unknown hashes, at under half of `node_rate` in all. After the next block,
everyone's lookups of pending transactions were a 429 for over 3 s.

**Cause.** All of a slot's denials go on at once, and queued for the whole of the shared rate.

**Fix.** Together they may use half of it, as one client may.

**Test.** That load, against the limiter. Without the fix, 34 of 100 other lookups were refused.

**Cost.** A replica denies at most 25 hashes a second by default. In a flood, a denial can be a 429 after its wait.

**Tried against it.** By reading, nine clients cannot fill the places for waiting denials, since a quarter is kept for clients that have none. Two clients that
each spend their half of `node_rate` starved everyone else, which a second reading fixed as [api-35](api-35.md).

**Since then.** A denial no longer waits or needs the nodes, so none is refused ([api-answers.md](../api-answers.md)).
