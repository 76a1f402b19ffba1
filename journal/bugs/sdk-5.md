Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKCopesWithNodesAndWallets$/^sped_up$'

# A payment that was sped up in the wallet was said to have moved no money

**How it showed.** The wallet's transaction was replaced by one with a higher fee, which paid. `send` returned `repeat: true`, for
which the web app says "That reference had been paid already, so nothing more was sent". A visitor who believes that pays again
under a new reference.

**Cause.** The SDK took a payment for its own only if the transaction had the hash that the wallet gave.

**Fix.** `repeat` is false once a wallet has taken the order, as it already was for a contract account.

**Test.** The wallet returns another hash than that of the transaction that pays. Without the fix, `repeat` was true.

**Cost.** If two calls race through wallets, neither may be called a repeat. Both name the one transaction that paid.

**Tried against it.** A later call with the same order is still a repeat.
