Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestMakingWayHoldsUpNoSmallReleaseNearTheMaxFee$'

# Near the max fee, a cancellation keeps small releases out of the block

**How it showed.** A second reading of the fix of [coordinator-95](coordinator-95.md) set the base fee to 76% of `max_fee_gwei`, under the least burst cap. Small releases waited up to 19 s in place of 12.
With a standby, 162 batches reverted in 400 s, against 47 before that fix.

**Cause.** The cancellation had to outbid the leftover batch, which took it to the max fee. No later batch could replace it, so nothing more was sent until the next block.

**Fix.** That fix is undone. Cancelling only while the fees leave room also passed this test, but did nothing for [coordinator-98](coordinator-98.md).

**Test.** It fails at 31efa20.

**Cost.** coordinator-95 is open again.
