Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestARecoveryDoesNotCancelAPaymentThatItsLedgerReference

# `gateway recover --cancel` cancelled a payment that its `ledger_reference` had made

**Found by** an independent test of the operator's tools. The payment had been made by hand under its reference while the gateway was down.

**Cause.** Only the API's cancel looked the reference up.

**Fix.** The recovery makes the same check. It warns, and leaves the payment queued, so that the gateway shows the transfer. It does so too if the reference is used and the nodes lack its logs.

**Test.** It fails without the fix. The original case now passes.

**Cost.** One or two look-ups for each listed payment that has a `ledger_reference`.
