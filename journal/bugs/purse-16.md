Status: fixed
Test: make sdk && go test -C lab ./e2e -run TestTheSDKSendsFastAndOnwardAndPaysATextOnOneRoute

# The SDK's `submitBatch` refused a sound order that names its submitter

**Found by** an independent tester. A burn with a text, whose `submitter` was the calling account, got `would_revert` in a batch of one. `submit` then sent it.

**Cause.** It went through the Sponsor contract, which is not that submitter.

**Fix.** Such an order goes in a transaction of its own, as in Go.

**Cost.** One transaction for each. Burns in the series `window` still share one.
