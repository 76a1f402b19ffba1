Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestABatchThatWasRiskedIsSimulatedBeforeItsFeeIsBumped$'

# A fee bump bought a revert while the token was paused

**How it showed.** At seed 3002, a node failed a simulation, so the coordinator risked one batch. That was lost, and was sent again at a higher fee, to revert.

**Cause.** A replacement was never simulated.

**Fix.** A batch that still lacks a simulation is planned anew when it is passed over, or when the ledger has been idle.

**Test.** The test and the seed both fail without the fix.

**Cost.** One request.

**Tried against it.** A second reading ran the test and read the fix, and found nothing. 3,000 new seeds passed.
