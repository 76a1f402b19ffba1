Status: fixed
Test: go test -C lab ./ledger/... ./network -count 1 -run '^(TestValidatorsWithSlowDisksElectALeader|TestTransactBuildsOnWhatAnotherValidatorHasShown)$'

# Two tests failed once each on a busy machine

**How it showed.** `TestLosingTheLeaderCostsSecondsAndNothingElse` saw a gap of 6.58 s against its 6 s.
`TestProgramPausesAThiefAndSaysSo` got `BridgeNotPaused()` on resuming.

**Cause.** The first: an election took six synced writes, longer on a busy disk than the candidate waited. The second: the lab
estimated the resume on a validator that had not yet applied the pause. Neither failing run's logs were kept, so both causes were
found by reproducing the symptom. [ledger-consensus](../ledger-consensus.md) has the measurements.

**Fix.** A vote is saved in one write, and a candidate waits 1 to 2 s. `network.Transact` waits until its validator is current.
The timed tests run alone. Both tests and their limits are unchanged.

**Test.** With the old timeout and the old two writes for a vote, no election ended in a minute. Without the wait, the second test got
`BridgeNotPaused()`. On a busy machine, the longest gap in six runs of the timed test was 1.5 s.

**Cost.** A lost round of an election costs up to 2 s, not 1 s.

The second test later failed with `WrongPause(0, 1)`, for a like reason: it read the pause's ID from a validator that had not yet
applied the pause. Its `resume` now waits for that validator before it reads.
With that validator lagging by 6 s, the test failed so without the wait and passed with it.

**Tried against it.** A second reading read the single write of a vote, and ran the ledger's two tests of elections under `-race` on
a busy machine. They passed.
