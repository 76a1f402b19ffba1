Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^TestAnOrderThatKeepsFailingGetsNoMoreGasThanItsKeyMaySponsor$'

# `daily_sponsored_gas` could be passed threefold

**Found by** the review of 0.4.0, by reading.

**How it showed.** A contract that accepts its signature only in a trial run had its order sent three times, on a key whose limit covers two.

**Cause.** An order counted once, when it was accepted, and at Osaka's prices. If whole batches reverted, it was sent without any bound.

**Fix.** Before an order goes in another transaction, the leader adds its gas to the day's sums of its key and its account, by the statement that accepts payments. If that would pass a limit, the order
is `passed_over` until there is room. An order counts at its ledger's prices, and with an issuer's token at that token's. For `[public_orders]`, each further transaction takes one of `daily_orders`.

**Not covered.** A new leader does not know whether an inherited order has been sent, and counts its first transaction as paid for. So each change of leader can add one transaction for each order that is under way.
`[public_orders]` without a `[sponsor_key]` is still allowed, and can spend the treasury's gas within `daily_orders`.

**Cost.** One request and one commit before a batch is sent again. Under Amsterdam, the same limit admits 37% as many orders that are not compact. `Authorization.SponsoredGas` is gone from the Go client, since it knew no ledger.
