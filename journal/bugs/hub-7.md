Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAPaymentThatIsSentToAHaltedLedgerSaysWhyItWaits

# Through a ledger's halt, a payment was `sending` with no reason

**Found by** an independent test of the bridge under faults.

**Cause.** Only queued payments showed their queue's reason, and an empty queue had none.

**Fix.** A queue waits as `ledger_unreachable` once its ledger's newest block is older than `max_head_age`. A `sending` payment with no reason of its own shows that, or `ledger_busy`.

**Test.** It fails without the fix.

**Cost.** None.

The case that first showed it has not been run again.
