Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAnOrderSaysSoWhileNoNodeTakesItsTransaction

# Without gas, orders are `sending` with no reason

**Found by** an independent test of plain use. An order that came 20 s after the first had stalled could not be cancelled.

**Cause.** The sponsor only logged its trouble, and went on sealing.

**Fix.** Once a batch has been refused for 5 s, its orders say `cannot_send`, and later ones stay queued with that reason.

The test fails without the fix, and the case that first showed it now passes.
