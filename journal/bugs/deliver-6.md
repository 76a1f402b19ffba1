Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestSlowQueriesDelayNoPause|TestErrandsThatOverlapTheStepsFindAHiddenLoss)$'

# A slow query of logs held up a pause

**Found by** an independent test of the coordinator, the monitor and the ledgers.

**How it showed.** With `eth_getLogs` taking 20 s, the Minter was paused 27 s after an unbacked mint, where the manual says 14 s.

**Cause.** A step waited for the review's queries. It also waited for the lookups of entries, the evidence, the tag and the key's balance.

**Fix.** All of those are errands, which work on a copy of the monitor's view and run beside the steps. A pause waits 2 s at most for its estimate and the balance.

**Test.** The first test took 34 to 46 s on 530cbd75, and allows 16. The case that first showed it now pauses in 9 s. Both tests pass under `-race`. Most tests and the simulation run the errands within the step.

**Cost.** An errand's result is used a step later, which is up to 100 ms. A step still waits for both heads' state and for its own pauses, so a node that is slow at those delays the other ledger too.
Two tests that step the monitor through 20 minutes of traffic took 2.7 to 3.3 s of CPU before and 3.1 to 3.4 s after, in three alternate runs on a crowded machine.
