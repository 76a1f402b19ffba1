Status: open
Test: go test -C lab -tags known ./known -run TestAClientOfOneRouteKeepsOtherLedgersHeightsApart

# An SDK client of one route takes another ledger's height for its own

**Found by** an independent tester of 0.4.0.

**How it shows.** After it has waited for an onward transfer, `balance` throws `cannot_tell` on a healthy network.

**Cause.** A lone deployment is always named `brindle`.

**The fix to try,** which has not been attempted yet. Take the route's name from the API.
