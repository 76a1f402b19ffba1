Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestTheHookIsToldAPaymentsAccountAndRoute

# The screening hook is told neither a payment's account nor its route

**Found by** reading. A hook that looked a payment up by its idempotency key would take a partner's `invoice-1` for the company's own, and no hook could tell on which ledger a recipient was to be paid.

**Fix.** Each payment in the request has `route`, and a partner's has `account`.
