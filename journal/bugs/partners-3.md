Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAnOrderWhoseReferenceAnotherAccountHasUsedIsNotToldThatPaymentsID

# A failed order's reason named another account's payment

**Found by** reading the sponsor's plan, after the real programs had shown such an order a reason that named its rival's transaction.

**Cause.** The reason `reference_used` gave the ID of the payment that had made the transfer, whoever's it was. Half of an ID is a hash of the account and the idempotency key.

**Fix.** It names the payment only within one account.

**Test.** It fails without the fix.
