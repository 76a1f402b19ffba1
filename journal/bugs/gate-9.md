Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestABatchOfOrdersGoesInPartsWhereBlocksAreSmall

# A full batch of orders is never sent where blocks are small

**Found by** an independent test of the gateway. With blocks of 12,000,000 gas, 30 good orders expired, with no reason and no log line.

**Cause.** A batch's gas limit was above the block's. It was never split, and the node's refusal was reported to nobody.

**Fix.** A transaction takes as many of a batch's orders as fit half of a block, and the rest follow, also in `SubmitBatch`. A refusal is logged, and shows as `cannot_send`.
A node's own cap on a transaction's gas or fee, if it is lower still, is reported in that way and splits nothing.

The test fails without the fix, and the case that first showed it now passes.
