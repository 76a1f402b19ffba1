Status: open
Test: go test ./internal/engine/sending -run TestABurnOfAnEarlierReleaseIsNotPaidAgainWhileItsDestinationIsDown

# A burn that 0.4.0 paid on a further route can be paid again on the first

This is what [a-reference-has-one-route](../a-reference-has-one-route.md) leaves. It takes all of these:

- Release 0.4.0, or a client with a lone deployment file, burned on a further route under a plain text.
- The retry names the first route, or none.
- The client lists no node of the other destination, or that does not answer within 2 s. A gateway never asks it, so there it takes a new idempotency key, after the first payout has been pruned.

Deposits under a text are not affected, since their references are all on the home ledger. Numbers are never looked for on another route, as in 0.4.0.

**What was tried.** 0.4.0 refused such a burn while any listed destination was silent. That was [two-routes-2b](two-routes-2b.md) and two limits, and it missed unlisted destinations too.
The first route's contracts are the same whether or not the other destination has paid, so a client that cannot read that ledger must either wait for it or risk this.
A mark in the network file, for the routes that 0.4.0 served, would confine the wait to those. But every network of today would keep it.

**Until then,** retry on the payment's own route, where it is always found.
