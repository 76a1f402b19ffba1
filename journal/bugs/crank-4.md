Status: fixed
Test: go test -C lab -tags anvil ./e2e/anvil -run TestTwoRoutesCarryAnOnwardTransferOfUSDC

# The doctor's fix for a further route changed the first route

**Found by** an independent tester of 0.4.0.

**How it showed.** For a monitor of a second route, the doctor advised `trestle admin add-monitor KEY`. That let the key pause the first route, and still not its own.

**Cause.** The advice was written for one route.

**Fix.** `Route.Command` adds `--route` to such advice, in the doctor and in `admin status`. The monitor's evidence says to name the route.
