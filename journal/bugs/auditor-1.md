Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAnOrderThatShowedItsTwinsTransferKeepsItThroughTwoLosses

# A second loss failed an order that had shown the transfer of its twin

**Found by** an independent test of the fix of [warden-5](warden-5.md), with two losses of the database. An order that had `succeeded` ended as `failed`. Money moved once.

**Cause.** For the retention after a recovery, a batch of found orders asked for no notes. The newest note of an order that was sent again thus said only that it was accepted.

**Fix.** Every batch that needs no sending asks for notes.

**Test.** It fails without the fix. The original case now passes.

**Cost.** One more note, about 840 gas, for each paid order that is sent again after a recovery.
