Status: fixed
Test: go test ./internal/engine/sending -run TestEveryOtherRouteRefusesAReference

# One reference could pay on two routes

Each route has its own `References` and `Rows`, so only a client compares routes ([client-engine.md](../client-engine.md)). It did not when it submitted a signed order, nor for a row that another payer had paid.

**The promise is now exact.** A reference or a row pays once on its route, whatever any program does. Besides, no client sends, signs or submits a text or a row that another route's newest block shows as paid, and it refuses if it cannot read that block.
Both tests failed before. Numbered references are a route's own. A `Sponsor`, and so a gateway, compares signed deposits and not signed burns, since one dead destination would hold up every route's burns.
All this is of one sender. A gateway has a treasury for each route, and [compares those itself](two-routes-3.md).

That design left [two-routes-1b](two-routes-1b.md), and has been replaced by [a-reference-has-one-route](../a-reference-has-one-route.md). The proof below assumes that a text is valid on every route.

## Why no more can be promised

**Burns.** Take one text, a burn on B and a burn on C, both signed. A ledger runs a transaction on its own state alone. If the first is valid when the second does not exist, it is valid when it does, unless something has written to B meanwhile. The same holds for C.
So either both can pay, or every burn needs a write from outside its ledger first: a message from a common place, or a cancellation on each other ledger. The first makes a burn wait for the home ledger's finality and a delivery, and cost gas there.
The second needs coin on every destination, and lets a dead one stop all others. Routes must not do that to each other.

**Signed orders.** Whoever holds one can submit it without any client. So only a contract can refuse it, and the case is that of burns or of deposits.

**Deposits** share a ledger, so one place could decide. No such place can exist for a network that has a released route:

| Place | Why not |
| --- | --- |
| One `References` for all routes | It is permanent, and obeys one end |
| A shared record that each Vault writes | The Vaults of 47ddc915 and before neither write nor read it, and their texts are in no such record after a move. It is a second new slot: at least 24,700 gas on a deposit of 93,764, and it nearly doubles a text in a batch |
| Each Vault reads the others' `References` | An old Vault reads none, so it pays second. A cold call and two cold slots are at least 6,800 gas for each other route. Each route's admin could also stop the others' deposits, by a move to an end that uses up any account's texts |

A shared record would work among new routes alone, for deposits alone, at over a quarter more gas, and would give each route's admin that same power over the others. The promise would still have every exception above.

**Way out.** Retry on the same route. To move a payment, cancel its reference on the first route, and wait until that is final.

**A second reading** found no way round. A record that only one ledger holds cannot stop a burn on another, and a released Vault consults nobody. The table's figures of gas were not measured again.
