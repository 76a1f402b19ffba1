Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAReplacedOrderLeavesTheTransferToItsLostReplacement

# A replaced order took the transfer of its lost replacement

**Found by** reading the fix of [upgrade-2](upgrade-2.md). A recovery that lacked the logs left the order queued, and it then `succeeded`. So did one that was sent again long before its replacement. Money moved once.

**Cause.** Only a stored rival kept an order from adopting a transfer. Its note was not read.

**Fix.** An order stays `queued` while its reference has paid in a transaction that did not have it ([depot-8c](depot-8c.md)). It fails once the replacement is back and has the transfer.
It shows the transfer as [paid by another order](twins-1.md) if the replacement is not sent again within the retention.

**Test.** All three cases fail without the fix.

**Cost.** That wait.
