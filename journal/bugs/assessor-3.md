Status: fixed
Test: go test ./internal/services/gateway/treasury -run 'TestABackupFromBeforeAnInstantPaymentWasErased|TestEveryEndFromAForkOn'

# An erased instant payment stayed `succeeded` if a backup from before the reorg was restored

**Found by** an independent test of the fix of [scribe-1](scribe-1.md). The payment's batch had run again, empty, in the repair's pause. After the restore its recipient had nothing.

**Cause.** The empty copy has the same link, so the recovery took the batch for known, and did not read it.

**First fix.** The recovery looked back 400 blocks for such batches, and took the payments to stand if the nodes lacked the logs.

**Fix.** That search is gone. The backup has its own checkpoints, so the restored gateway finds every end from the fork on, and puts it [in doubt](../payments-in-doubt.md).

**Test.** Both fail without the fix. In the second, the erased payments are 500 blocks apart.
