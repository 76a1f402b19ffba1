Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAFastRowThatARepairLetStandIsListedAsDelivered

# `gateway doubts` denied that a fast row had been delivered

**Found by** an independent tester. After a deep reorg, a repair and a recovery, the list said that no repair had let a like transfer stand. The operator settled the row as unpaid, and its recipient had 600.15 for 300.

**Cause.** A fast row's entry has the filler's fee on top. A payment in doubt that was in no batch was compared by its request's amount.

**Fix.** It is compared by what it takes from the treasury, also where 0.4.0 stored it. An order's fee is no part of its entry, so orders did not have the fault. The fix costs nothing.
