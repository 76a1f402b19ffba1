Status: fixed
Test: go test ./internal/services/gateway/store -run TestAWithheldOrderIsNeverSentAndNeverComesBack

# The gateway pays an order that it has cancelled or failed

**Found by** an independent test of the gateway's guards. Three such orders were posted to the public route, and the gateway paid all three.

**Cause.** An unpaid payment gave up its reference, even to the very same order under another key.

**Fix.** An order's digest belongs to one payment, whatever its status. The sender may sign another order with that reference. See also [guard-3](guard-3.md).

The test fails without the fix, and the case that first showed it now passes.
