Status: fixed
Test: go test ./internal/services/gateway/treasury -run 'TestAFillThatComesLate|TestARecoveryDoesNotQueueAFilled'

# A fast payment whose fill the gateway had missed was queued again, and paid twice

**Found by** an independent tester. The gateway restarted during a fill, a reorg dropped the deposit, and in a short pause its batch gave way to an empty link. The recipient got 199.90. A recovery did the same.

**Cause.** The gateway knew of a fill only through a deposit that was in a block. It took the lack of a stored fill for "not filled".

**Fix.** Before a batch or a recovery gives fast payments back to their queue, it asks the destination about their lots. A filled one ends as `succeeded`, with `filler_not_repaid`. [The design](../fills-of-dropped-deposits.md) has the options and the costs. The simulation finds the bug at seed 42 when it is planted.
