Status: fixed
Test: go test -C lab ./ledger -count 1 -run '^(TestLaggingLeaderHandsOverToAValidatorThatIsAlive|TestValidatorThatLagsByAnyNumberOfEntriesGoesOnVoting)$'

# One lagging and one dead validator stopped the ledger

**How it showed.** A lagging leader handed over to the dead validator for ever. And a validator 150 entries behind no longer
voted.

**Cause.** The library hands over to the first validator that lacks no entry. The lag was a sleep inside its state machine, whose
queue of 128 then blocked its main loop.

**Fix.** A lagging leader tries the others in turn, skipping any that does not answer, on a goroutine of its own. Entries wait out
the lag in the node's own queue (`lag.go`).

**Test.** Both failed before the fix.

**Cost.** A lagging validator holds its late entries in memory.

**Tried against it.** A second reading read the queue and the handover, and found nothing. Its tests passed under `-race` on a busy
machine.
