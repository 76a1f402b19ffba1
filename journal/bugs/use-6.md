Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAPaymentThatItsLedgerReferenceHasMadeCannotBeCancelled

# A `ledger_reference` that has paid is `cancelled`

**Found by** an independent test of plain use. A repeat after the retention was cancelled during a pause, though its recipient had the money.

**Cause.** Cancelling did not ask the ledgers about the payment's own reference.

**Fix.** The same key now gets its stub ([guard-1](guard-1.md)). Under any other, a cancellation first looks the reference up, and gets 409 if it has made that payment, at either speed.

The test fails without the fix, and the case that first showed it now passes.
