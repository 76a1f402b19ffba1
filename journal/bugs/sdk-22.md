Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKCopesWithNodesAndWallets$/^other_old_refusals$'

# The SDK still refused some orders on the word of a node that was not current

**How it showed.** With a head ten minutes old, `send` said that the account had too little coin. The same went for a missing allowance in `authorize`, a
simulation that reverted, and the price of gas. `submit` said that the order was unpaid and its sender had sent a batch since, when it was the node that lacked one.

**Cause.** The fix of [sdk-6](sdk-6.md) covered only the checks before the first attempt.

**Fix.** These refusals too become a plain `TrestleError` if their block is older than `maxHeadAge`. A call that has already sent something then keeps waiting.

**Test.** Four refusals, each on a current head and then with the clock ten minutes on. Without the fix, the first was still a `RefusedError`.

**Cost.** As for sdk-6.

**Tried against it.** A request that is declined in the wallet is still a `RefusedError`, whatever the head's age.
A second reading ran the test again, and read the fix.
