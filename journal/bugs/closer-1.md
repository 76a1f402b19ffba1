Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestALostCancellationWaitsForTheOperator

# `gateway recover --cancel` counted a customer's order as cancelled before it had ended

**Found by** an independent test of the fix of [auditor-2](auditor-2.md), once. The order had been delivered before a deep reorg. The API rightly showed `cancelling`, and `voided` at its deadline.

**Cause.** A signed order cannot be ended before it expires, and the command's summary did not say so.

**Fix.** It does. Only the message changed, and the test checks only that.
