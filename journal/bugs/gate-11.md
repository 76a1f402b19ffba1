Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestALedgerReferenceWhoseLogsAreGoneHoldsUpNoOther

# One reference whose logs are pruned stops all deposits

**Found by** an independent test of the gateway. An unrelated deposit waited as `ledger_unreachable`.

**Cause.** One text that could not be looked up failed the whole plan.

**Fix.** After a failure each text is looked up by itself, and only one of which the nodes cannot tell is deferred.

The test fails without the fix. The case that first showed it passes with two changes that [guard-1](guard-1.md) made necessary: it waits for a 410, and repeats the reference under a new key.
