Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAMomentOfRefusalsGivesUpNoMissedBlock$'

# Two seconds of refused calls made the monitor skip the blocks that it had missed

**Found by** an independent test of the core.

**How it showed.** While the monitor was down, the Escrow lost 100,000 with no log, and a gift covered that. Its provider refused calls for 2 s as it caught up. No pause and no alert followed.

**Cause.** Any three failures in a row counted as pruned state.

**Fix.** A failure counts only if the node then serves the state at its head. The original case passes now.

**Cost.** One more read for each such failure.
