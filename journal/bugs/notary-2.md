Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAQueuedOrderThatAnotherRelayedDoesNotFailAfterARepair

# A queued order failed although it had been delivered before a repaired reorg

**Found by** an independent test of repairs. Somebody else had submitted it while the gateway was down.

**Cause.** Only an order in a batch was compared with a repair's orphans before it was given up.

**Fix.** So is a queued one that has expired. If a repair since its acceptance has let a like transfer stand, it ends as `voided`, with `void_unknown`. In a pause it waits until no repair is due.
For the retention after a recovery, the search begins a day before its deadline, since it may repeat a lost order (`TestALostOrderThatARepairLetStandDoesNotFail`).

**Test.** It fails without the fix. The original case now passes.

**Cost.** One more reading of both ledgers for each plan in which an order expires. An unpaid order that equals somebody else's orphan is `void_unknown` too.

**Since then.** Such an order is now not voided, but [in doubt](../payments-in-doubt.md) until an operator settles it.
