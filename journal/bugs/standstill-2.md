Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestASponsorWithoutGasHoldsUpNoDepositOfTheSameAccount

# A sponsor's key without gas stopped the treasury's own deposits

**Found by** an independent tester, with 300 customers' orders on a gateway that has partners.

**Cause.** An account's share of a block counted its batches in both queues of a ledger. A batch that no node takes is in flight for as long as its orders last.

**Fix.** Another queue's batch counts only for a block and some seconds.

**Cost.** While a ledger is congested, an account that uses both queues can have a share in each.
