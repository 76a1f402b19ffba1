Status: fixed
Test: go test ./internal/services/gateway/store -run TestAPrunedOrderIsNotTakenAgainAfterARecovery

# After any recovery, an old paid order was taken again as a new payment

**Found by** an independent test of the operator's tools. An order that was paid, expired and pruned got a second `succeeded` under another key. Money moved once.

**Cause.** Once a gateway had been recovered, it took every expired order, in case that was a lost one.

**Fix.** A lost order is known by its [note](yard-12b.md). An expired one without a note is taken only within the retention after a recovery, and only if it expired later than every order that this release has pruned.

**What is left.** In that time, an order without a note, such as one that 530cbd75 pruned, is still taken under another key. [depot-8b](depot-8b.md) deals with those that have one.

**Test.** It fails without the fix. The original case now passes.

**Cost.** None.
