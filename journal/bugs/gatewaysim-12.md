Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAnOrderThatACopyHasInABatch

# After a loss of data, an expired order took the transfer of its replacement

**Found by** [the gateway's simulation](../gateway-simulation.md), in seed 32 at c299bcc7, where the first order showed `succeeded` after one loss, and `failed` after a second.

**How it showed.** A customer's order expires in a batch, and she signs another with the same reference, which is paid. The database is then put on a copy that has the first in its batch.
Staging it showed that one loss is enough: the replacement, which had succeeded, came back as `failed`. If it had no note yet, it was refused as one that would never be paid. The recipient was paid once.

**Cause.** A batch's member is followed by its reference alone. Only a queued order is compared with its note, and with the transaction that used its reference.

**Fix.** A recovery takes an order out of its batch if its note says that it was given up, or if its transfer was made by a transaction that has no order which the database knows. It is then judged like any queued one.

**Not chosen.** Queuing every order that was being sent would have the operator review them, and would leave those waiting whose transactions the nodes have forgotten. The note alone misses a replacement that was paid while the treasury could send none.

**Test.** Both cases fail without the fix. A third shows that an order which made its own transfer stays in its batch.

**Cost.** A recovery looks up each order that the copy was sending, and the transaction of each that is paid. Without a note and without that transaction or its logs, the order stays in its batch, as before.
