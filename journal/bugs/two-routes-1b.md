Status: fixed
Test: go test ./internal/engine/sending -run 'TestASignedOrderPaysNoTextThatAnotherRouteHasPaid|TestEveryOtherRouteRefusesAReference'

# One text could pay on two routes

This is what [two-routes-1](two-routes-1.md) left. No contract sees another route's references, so the text paid on both if:

- a sender has signed an order for one route and paid its text on another, and somebody submits the order without asking. The test does this. A gateway does not ask about a customer's burn.
- two programs send it at one moment, each on its own route.
- a burn's client lists no node of the other destination. That includes a gateway whose routes are served by separate replicas, once it has pruned the first payout.

**Fix.** The review of 0.4.0 saw that the proof there assumes a text that is valid on every route. Now it is valid on one: [a-reference-has-one-route](../a-reference-has-one-route.md).
No client signs or sends it for another, so a stranger holds nothing to submit. A program that calls the contracts itself is not bound.

**Cost.** References on further routes change their form.
