Status: fixed
Test: go test ./internal/services/gateway/treasury -run 'TestAPaymentThatARecoveryFoundAndAReorgThenErased|TestAPaymentWhoseBatchRanAgainEmpty'

# A payment stayed `sending` for ever, and was in no list

**Found by** the gateway's simulation, with a judge that wanted every payment to end or be in doubt after too deep a reorg. A recovery found an instant payment, and the reorg then erased it. Its request was taken for a repeat.

**Cause.** Nothing sends a batch that counts as carried, unless the treasury's chain stops before it. A found payment has no link, and a restored batch's link may have run again without it.

**Fix.** Such a payment is [in doubt](../payments-in-doubt.md) once no block has it and its batch cannot run again. That also replaces the recovery's own search for the batches that commit 530cbd75 stranded.

**Test.** Both fail without the fix.

**Cost.** A few requests for a visit of a carried batch whose payments have not been seen in a block, as after a change of leader.
