Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestARecoveryMeetsABatchThatAReorgHasMovedToAnEarlierBlock

# A recovery paid an instant payment twice, if a deep reorg had moved its batch to an earlier block

**Found by** an independent test of the fix of [scribe-1](scribe-1.md). The recipient got 600 of 300, and `gateway recover` called the payment "sealed and never made".

**Cause.** The recovery stopped reading back at the block that was final when the batch was planned. A reorg that is deeper than a lane waits can put the batch before that block.
It then counted as shut out, and since that fix even a payment that had succeeded was queued again.

**Fix.** The recovery reads on for as long as the chain's next link is one of its unsettled batches.

**Test.** Without the fix, three payments of a dollar give the recipient four.

The search for [an erased payment](assessor-3.md) had the same bound, and has been replaced by one that has none. The moved payment is listed as [in doubt](../payments-in-doubt.md), and gets its new block when it is settled.

**Cost.** More reads, after such a reorg only.
