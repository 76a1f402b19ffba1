Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAPaidOrderIsAdoptedOnlyWithItsSendersSignature

# An order with no valid signature succeeds

**Found by** an independent test of the gateway. A copy of somebody's payment, with `contract_account` and the signature `0x00`, ended as `succeeded`.

**Cause.** An order whose reference had paid its recipient and amount was adopted, and nothing on that path checked its signature.

**Fix.** It is adopted only if the sender's key signed it, the sender's code accepts the signature, or the paying transaction carried that very order. Otherwise it fails as `reference_used`.

The test fails without the fix, and the case that first showed it now passes.
