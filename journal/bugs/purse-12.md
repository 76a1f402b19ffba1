Status: open
Test: go test -C lab -tags known ./known -run TestAnOnwardTransfersFinalEventNamesItsFirstLeg

# An onward transfer's `final` event can lack `first_leg`

**Found by** an independent tester of 0.4.0.

**How it shows.** If the replica's node of the first leg is away, the receiver never gets a `final` that names the burn.

**Cause.** `firstLegOf` gives zero where it cannot tell, and the reader moves on.

**The fix to try,** which has not been attempted yet. Make "cannot tell" a value of its own, at which the events wait.
