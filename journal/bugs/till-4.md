Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestARepairFromBeforeABatchIsNotRead

# An old repair whose logs were pruned stopped recoveries

**Found by** an independent test of the fix of [yard-1](yard-1.md). It also held up cancellations in a later pause.

**Cause.** That fix read a repair's log before it compared the repair's time with the batch's.

**Fix.** It compares the times of their blocks first.

**Test.** It fails without the fix. The case on the real programs has not been run again.

**Cost.** None.
