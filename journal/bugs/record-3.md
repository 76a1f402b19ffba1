Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestDepositsWaitInTheirQueuesWhileTheDollarIsPaused

# A payment waits with no reason, and cannot be cancelled

**Found by** an independent check of a recorded load. While the dollar was paused, a deposit was `sending` with no reason, and a cancellation got 409.

**Cause.** Nothing asked the dollar before a batch was sealed.

**Fix.** Deposits and customers' deposits stay queued as `paused` while the issuer has paused the dollar or blacklisted the Escrow. The treasury's also do while it is blacklisted.

**Cost.** One more request for each plan of deposits.

The test fails without the fix, and the case that first showed it now passes.
