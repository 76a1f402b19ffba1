Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAnOrderThatShowedItsTwinsTransferKeepsIt

# A recovery failed an order that had shown the transfer of its twin

**Found by** an independent test of the fix of [depot-8c](depot-8c.md). The customer had submitted another order for the same transfer herself. Money moved once.

**Cause.** The paying transaction had only the twin, and nothing recorded that the gateway had given the transfer to the first.

**Fix.** An order that is found paid gets a note that says so, and such an order takes its transfer again without proof.

**Test.** It fails without the fix. The original case now passes.

**Cost.** About 840 gas for each such order. If the twin is sent again first, both show the transfer, and only the twin as its own ([twins-1](twins-1.md)).
