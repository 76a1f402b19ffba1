Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestALostOrderIsNotSentAgainToEndsThatWouldTakeIt

# On the contracts of 530cbd75, a recovered gateway sent an order that a repair had let stand

**Found by** an independent test of the upgrade. The order was delivered, dropped by a deep reorg and lost with the database. Sent again, it was minted twice.

**Cause.** The gateway left such orders to the contracts' repair mark, which those ends lack.

**Fix.** If a repaired ledger has no mark, the gateway does not send an order that is like an orphan of a repair since the order may first have been accepted. It is `order_refused`, and `void_unknown` once it has expired, as with the new contracts.

**Test.** It fails without the fix. The original case now passes.

**Cost.** Only on those ends, and after a repair: a few more requests for each plan. A recovered gateway also refuses a new order that is like an orphan, if its deadline is within a day of the repair.

**Since then.** Such an order is now not voided, but [in doubt](../payments-in-doubt.md) until an operator settles it.
