Status: fixed
Test: go test ./internal/services/gateway/recovery ./internal/services/gateway/store -run 'WasBeingSentKeeps|AReplacedOrderIsDue'

# After a loss, an order that had succeeded failed, and the one that it replaced took its transfer

**Found by** reading the fix of [depot-8c](depot-8c.md), and shown on simulated ledgers. Somebody submitted a cancelled order while its replacement was in a batch. The replacement `succeeded`, and the database was lost. Money moved once.

**Cause.** Only the note of the first order's failure says whose the transfer is, and that order was looked at once a minute.

**Fix.** When an order is delivered, its deferred rivals become due. They fail and are noted while the delivery becomes final. After a loss within those few seconds both can succeed, and the replacement then has the reason [`paid_by_another_order`](twins-1.md).

**Test.** The first fails without the fix. Two tests need a loss while the replaced order still waits, so they now stop the gateway once the replacement is in a block, and not after its success.

**Cost.** One more statement in a commit that records orders' deliveries, while their queue has deferred ones.
