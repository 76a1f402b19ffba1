Status: open
Test: go test ./internal/engine/sending -run TestASlowDestinationHoldsUpNoPlanOfAnotherRoute

# A slow destination delays another route's payouts and instant payments, while a payout with a text is planned

This is what [two-routes-2](two-routes-2.md) leaves. A destination that is dead costs such a plan half a second, at most once in three. One that answers slowly costs it that whole time, up to 10 s.
Deposits, customers' orders, and a gateway whose payouts have no `ledger_reference` lose nothing.

**A design,** which was not built, since it changes sealing: ask the other destinations before the plan and beside it, as the screening hook is asked. The answer is then a moment older when the batch is sealed.

A smaller one was considered: a plan waits half a second at most, and a late answer is kept for the text's next turn. But that turn is 10 to 60 s later, so the answer is either stale or never used.
Texts would need a short deferral of their own, and each would be written to the database twice wherever a destination is merely far away.
