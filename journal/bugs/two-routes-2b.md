Status: fixed
Test: go test ./internal/engine/sending -run TestASlowDestinationHoldsUpNoPlanOfAnotherRoute

# A slow destination delayed another route's payouts and instant payments

This is what [two-routes-2](two-routes-2.md) left. A gateway's plan asked every other destination whether it had paid a payout's text, and a slow one cost it up to 10 s.

**Fix.** A text belongs to one route ([a-reference-has-one-route](../a-reference-has-one-route.md)), so a plan asks no other destination. The two designs that moved the question out of the plan were not needed.

**Cost.** [two-routes-1c](two-routes-1c.md).
