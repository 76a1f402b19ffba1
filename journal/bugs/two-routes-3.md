Status: open
Test: go test ./internal/services/gateway/store -run TestALedgerReferenceIsTakenOnOneRoute

# A gateway pays one `ledger_reference` once on each route

**Found by** using the real programs. One gateway got the same text, recipient and amount under two keys, for Brindle and for Cedar, and paid both. It did so again when the second came after the first had succeeded.

**Cause.** A text belongs to its sender, and each route must have its own treasury. Cedar's plan does [ask the other routes](two-routes-1.md), but about Cedar's treasury, which pays nothing there. The database compares references within one route.

So the wait of a payout for a dead destination, and [its cost to others](two-routes-2b.md), today guard only against another program that has used the treasury's key on another route.

**A design,** which was not built, since it changes the commit that acknowledges: the holds and the comparison of references span routes, as keys do, which also settles two requests at one moment.
A pruned or lost payment then needs the plan to ask each other route about that route's own treasury.

**Until then,** repeat a request under its idempotency key, which pays once on all routes, and keep a text on one route.
