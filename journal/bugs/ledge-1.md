Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAReplacedOrderThatWasPaidKeepsItsTransfer

# A recovery failed a replaced order that was paid before its next note

**Found by** reading the fix of [dock-2](dock-2.md), and shown by this test. The order was `failed`, with `reference_used`, though the ledger had carried out that very order. Money moved once.

**Cause.** The recovery believed a note that said "replaced", and a note follows the event by a second or more.

**Fix and cost.** Those of [depot-8c](depot-8c.md).

**Test.** It fails without the fix.
