Status: fixed
Test: go test ./internal/tools/payroll -run ARequestByHandHasItsLedgerReference; go test ./internal/services/gateway/store -run FindsALedgerReference

# A cancelled row was `failed` while a request by hand had its `ledger_reference` queued

**Found by** an independent test of the clients. The results advised a new reference, and the row was paid twice.

**Cause.** The run looked for later requests by their free-text `reference`, since the gateway had no other filter.

**Fix.** `GET /v1/payments` has the filter `ledger_reference`, on the index that already keeps rivals apart. A run uses it for that, and to count what is queued against its limits.
It also no longer takes a proxy's 404 for a payment that the gateway has forgotten (`TestAProxysNotFoundDoesNotFreeARowFromItsPayment`).

**Test.** It fails without the fix, and the original case now passes.

**Cost.** One more parameter. An older gateway refuses it, so upgrade that first.
