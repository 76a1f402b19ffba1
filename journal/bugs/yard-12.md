Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAPaidOrderIsNotScreenedAgainAfterARecovery

# After a recovery, a paid order was screened again and stayed queued

**Found by** an independent test of the gateway. The hook held a payment that had succeeded.

**Cause.** An order was looked up on the ledger only after screening.

**Fix.** For one retention after a recovery, orders are looked up first. The same test found [yard-12b](yard-12b.md).

**Test.** It fails without the fix.

**Cost.** In that time, a gateway with a hook looks each order up at least twice.

The case that first showed it has not been run again.
