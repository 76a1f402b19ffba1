Status: fixed
Test: make sdk && go test -C lab ./e2e -run TestTheSDKSendsFastAndOnwardAndPaysATextOnOneRoute

# The SDK confirmed an order that was paid on another route

**Found by** an independent tester. A shop's client had one `deployment` and the API's root. Its customer paid on Cedar, and `wait` said `minted`, although the recipient had nothing on Brindle.

**Cause.** The root finds a hash on any route, and `wait` never compared the transfer's route with its own.

**Fix.** It throws for another route's transaction. A client of one deployment does not know its route's name, so it asks the API for that. The tester's script was rerun with a reference of Cedar's, which that route now needs.

**Cost.** One more request for each look, by a client that has only a further route's `deployment`.
