Status: fixed
Test: go test ./internal/services/gateway/store ./internal/engine/sending -run 'TestALedgerReferenceIsTakenOnOneRoute|TestAPlanRefusesATextThatTheSendersOtherAccountHasPaid' && go test -C lab ./e2e -run TestAGatewayPaysALedgerReferenceOnOneRouteOnly

# A gateway paid one `ledger_reference` once on each route

**Found by** using the real programs. One gateway got the same text, recipient and amount under two keys, for Brindle and for Cedar, and paid both. It did so again when the second came after the first had succeeded.

**Cause.** A text belongs to its sender, and each route must have its own treasury. Cedar's plan did [ask the other routes](two-routes-1.md), but about Cedar's treasury, which pays nothing there. The database compared references within one route.

**Fix.** The database judges a request with a text as if it had come for every route, and refuses it as `reference_in_use`. That asks no ledger. Its commit takes the text's hold on each other route, and drops it at once.
Of two requests at one moment, the later therefore meets the earlier's hold or its payment, and decides again. A text is free to move once its payment has failed or been cancelled.

A pruned payment is known only to its ledger, so a plan also asks each other route about that route's own treasury. The database lists those, whichever replica serves them.
The question goes to the same nodes as before, so a dead destination holds up what it did before: other routes' payouts with texts, and no deposit.

| Also considered | Why not |
| --- | --- |
| One table of holds for all routes | Customers' orders would share it, and one customer's number on two routes would make those wait for each other |
| A permanent row for each text, with its route | It grows for ever, knows no text of 0.3.0, and is lost in a restore, so the ledgers must be asked anyway |
| Accept both, and let the plans choose | Two plans can each miss the other's choice, unless routes share a lock |

**Cost.** A commit that has texts takes one more round trip, and one for each other route. That was not timed. Other commits make no new query.

**Since then** a text belongs to one route ([a-reference-has-one-route](../a-reference-has-one-route.md)). The holds on other routes and the question to other destinations are gone. The database and the home ledger are still read, for what 0.4.0 accepted.
