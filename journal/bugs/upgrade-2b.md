Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAReplacedOrderLeavesTheTransferToItsLostReplacement

# A replaced order took the transfer of its lost replacement

**Found by** reading the fix of [upgrade-2](upgrade-2.md). A recovery that lacked the logs left the order queued, and it then `succeeded`. So did one that was sent again long before its replacement. Money moved once.

**Cause.** Only a stored rival kept an order from adopting a transfer. Its note was not read.

**Fix.** An order that is noted as replaced stays `queued` while its reference has paid. It fails once the replacement is back and has the transfer. It is not failed sooner, since [it may be the one that was paid](dock-2.md):
it gets the transfer if the replacement ends unpaid, or is not sent again within the retention.

**Test.** All three cases fail without the fix.

**Cost.** That wait, and up to three more queries for a plan with paid orders in the retention after a recovery.
