Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestADebtIsAnnouncedAsFinalThoughItsPaymentIsUndone$'

# A debt got no `final` if a reorg undid its payment

**How it showed.** Found by reading. A payout was parked, and paid before the stream reached its `final`. A reorg undid the
payment, and the transfer stayed `owed` with no `final` event.

**Cause.** The stream skipped any end that was not final at the time of reading.

**Fix.** While the payment is not deep, the event shows the debt, which is final. A void waits for its repair to be deep.

**Test.** It fails without the first of those.

**Cost.** A repair can hold up its ledger's events for the last lane's depth.

**Tried against it.** A second reading found that a receiver which catches up was told twice of the payment:
[api-20](api-20.md).
