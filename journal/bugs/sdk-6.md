Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKCopesWithNodesAndWallets$/^old_refusal$'

# The SDK refused orders on the word of a node that was not current

**How it showed.** A node whose newest block was ten minutes old made `send` say that the account "has 0, and needs 250000". The
same went for a pause and for the caps. The payout service gives up on an order that is refused.

**Cause.** Only `balance` looked at the age of the head.

**Fix.** A refusal for a balance, a pause, the terms, the caps or the recipient becomes a plain `TrestleError` if its block is
older than `maxHeadAge`. That error gives the reason, and says that it is not known to hold still.

**Test.** The clock is moved ten minutes past the head. Without the fix, `send` threw a `RefusedError`.

**Cost.** On a chain that makes no empty blocks, raise `maxHeadAge` to get refusals.

**Tried against it.** `authorize` takes the same path. An old head still lets an order be sent, since the contract checks it
again.
