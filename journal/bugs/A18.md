Status: fixed
Test: make check-promises STORIES=outages

# The simulation and the outside judge excused too much

**How it showed.** By reading. The outside judge took any payment to an unblocked account for the payment of its debt. The simulation accepted
eight reasons for a revert in every disturbed story, and never ran the coordinator's read-ahead.

**Cause.** Both asked only whether an excuse was possible somewhere in the run, and not whether it applied.

**Fix.** A debt's payment must come from the Vault, in a call of `payDebt`, and be exactly the sum of the debts before it on its branch. Its event
is also due, which it was not. In the simulation, a reverted batch must have been right for the block that it was planned for, and the chain must show
an event since then that causes exactly that error (`lab/sim/reverts.go`). The `Relayer` starts no goroutine: its driver does the reading ahead.

**Test.** Four lies about a debt are put into each record of `outages`. With the old excuse put back, the judge missed "a gift that passes for the
payment of a debt" and "a debt paid before it arose". For the simulation, `make planted` has five bugs that must be found as a bad batch.

A block's time now excuses at most two blocks in a row. Garbled answers excuse only what that process sent afterwards, and not the whole run. `TestRealChains` bounds the reverts beside
a standby, and `TestReleasesResumeAfterATokenPause` those under a paused token.

**Cost.** None.

**Tried against it.** A second reading of `reverts.go` found a cause required for each error, and any other error refused. In the random stories, only their 20 ETH limits how often a
race between two coordinators may revert a batch, which costs only gas.
A further reading found that the new excuse for too little gas needs a repriced ledger, which only the hand-written tests have.
At e44edd5, `outages` passed and the judge noticed its four lies about a debt. That reading did not run the simulation.
