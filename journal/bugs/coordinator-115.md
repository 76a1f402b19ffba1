Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestALaneKeepsHalfOfTheRefillAfterARivalHasSpentTheSavings$'

# After a rival empties a small bucket, the whole refill is saved for a large transfer

**Found by** the simulation's seed 27, once the fix of [coordinator-103](coordinator-103.md) had changed its course.

**How it showed.** A rival minted 14 entries of lane 1. The next fitted the burst cap, and was still waiting 23 s later.

**Cause.** Lane 2's savings were half of the refill since it was last served, even if somebody had spent them. Lane 1 then got nothing until they were made up.

**Fix.** The savings never take the other lane's half of the refill since that lane was last served.

**Cost.** After such a rival, the large transfer waits up to twice as long.
