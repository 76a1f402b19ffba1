Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAReplacedOrderThatWasPaidKeepsItsTransfer

# A recovery failed a paid order whose reference was signed again for another transfer

**Found by** an independent test of the recovery. Both orders were `failed`, and the first one's recipient had the money.

**Cause.** That of [ledge-1](ledge-1.md).

**Fix.** That of [depot-8c](depot-8c.md).

**Test.** It fails without the fix. The original case now passes.

**Cost.** None beyond that.
