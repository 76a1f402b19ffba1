Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestABackupFromBeforeAnInstantPaymentWasErased

# An erased instant payment stayed `succeeded` if a backup from before the reorg was restored

**Found by** an independent test of the fix of [scribe-1](scribe-1.md). The payment's batch had run again, empty, in the repair's pause. After the restore its recipient had nothing.

**Cause.** The empty copy has the same link, so the recovery took the batch for known, and did not read it.

**Fix.** The recovery checks that the ledger still has the block at which the database last saw its newest instant payments. If not, it reads their links, and queues again what those do not pay. It looks back 400 blocks.

**Test.** Both cases fail without the fix. The original case now passes.

**Cost.** A recovery reads its last batches once more, and one header. Only after a reorg does it read their links.
