Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestSignedOrdersAreMadeByTheirFirstTransaction$'

# Under Amsterdam, the gateway sent no signed deposit that has a fee

**Found by** an independent tester, with Circle's USDC.

**How it showed.** The orders stayed `queued` as `order_refused`, with the advice to submit them alone.

**Cause.** Each order of a batch got 400,000 gas. Amsterdam takes about 98,000 of that for each new storage slot, and such an order fills up to five.
A call of 500 compact burns was given 20,000 for each, too, where one takes 22,000.

**Fix.** The limits come from [the tariff](../one-tariff.md): under Amsterdam an order gets enough for eight slots.

**Cost.** Under Amsterdam a transaction carries 11 such orders, and not 30.
