Status: fixed
Test: make sdk && go test -C lab ./e2e -run TestTheSDKSendsFastAndOnwardAndPaysATextOnOneRoute

# A hardware wallet's deposits were refused

**Found by** an independent tester. A wallet's signatures ended in 0 or 1. Its own deposit was `would_revert`, and a sponsored one got `invalid_signature`.

**Cause.** The SDK passed a signature on as it was, and the contracts and USDC take only 27 and 28.

**Fix.** The SDK rewrites the last byte, if the signature recovers to the account's own key. A contract's signature is left alone, since a Safe gives 0 and 1 meanings of its own. It costs nothing.
