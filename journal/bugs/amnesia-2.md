Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAnOrderThatIsCancelledAsItExpiresEndsAsCancelled

# An order whose cancellation was accepted ended as `failed`

**Found by** reading, while tracing [amnesia-1](amnesia-1.md). Nothing was paid.

**Cause.** The leader read an expired order, a cancellation was stored, and the leader then stored its verdict. Only a deferral gave way to the cancellation. A new leader's first plan meets just such requests, which have waited out the outage.

**Fix.** The commit that ends an order which is being cancelled ends it as `cancelled`, unless its reference has paid for another order.

**Test.** It fails without the fix.
