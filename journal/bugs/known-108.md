Status: open
Test: go test ./internal/services/gateway/store -run TestALostKeyThatNoLedgerShowsYetPaysOnNoOtherRoute

# A lost idempotency key can pay again on another route

**Found by** the review of 0.4.0, in what [lost-key-1](lost-key-1.md) left. The test shows it in the store alone. It takes a database that loses its last 25 s or so, which is beyond the fault model, a destination that is down,
and a retry of the same key with another `route`.

A payment with a `ledger_reference`, or a signed order, is no longer affected, since [its reference belongs to one route](../a-reference-has-one-route.md).

**No fix has been built for the others.** Two designs are on paper. Keys could name their route as references do, but every caller of a further route would have to change its keys, and a changed key is a new payment.
Or a gateway whose replicas have all stopped could take no new key until it has read every destination, which lets a dead destination stop the other routes at each restart.

**Until then,** retry a request unchanged, as the manual says.
