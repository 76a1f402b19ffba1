Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAReplacedOrderThatWasPaidKeepsItsTransfer

# A recovery failed an order that had succeeded

**Found by** an independent test of the notes of [depot-2](depot-2.md). An order lacked funds and was signed again. The first was then paid, and a backup was restored.

**Cause.** The first order's note still said that it was replaced. That note also stood for a cancellation, which nobody had asked for.

**Fix.** No note says that an order is replaced. The paying transaction shows which order it had, as in [depot-8c](depot-8c.md). An earlier fix noted the order again, which left [ledge-1](ledge-1.md).

**Test.** It fails without the fix. The original case passes.

**Cost.** That of depot-8c.
