Status: open
Test: go test ./internal/engine/sending -run TestASignedOrderPaysNoTextThatAnotherRouteHasPaid

# One text can still pay on two routes

This is what [two-routes-1](two-routes-1.md) leaves. No contract sees another route's references, so the text pays on both if:

- a sender has signed an order for one route and paid its text on another, and somebody submits the order without asking. The test does this. A gateway does not ask about a customer's burn.
- two programs send it at one moment, each on its own route.
- a burn's client lists no node of the other destination. That includes a gateway whose routes are served by separate replicas, once it has pruned the first payout.

**Why it is not fixed.** That entry has the proof, which a second reading checked: a ledger can refuse the second payment only if one route can hold up another.

**Until then,** retry on the same route. To move a payment, cancel its reference on the first route, and wait until that is final.
