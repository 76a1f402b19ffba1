Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestPeakKeepsP5AtAHighBaseFeeUnderGethsCap$'

# Above a base fee of 30 gwei, geth's fee cap stopped releases

**How it showed.** A full batch at twice the base fee came to over 1 ETH, so the node refused it until the fee fell.

**Cause.** Batches were sized without regard to the cap, which no request reveals.

**Fix.** The sender learns the cap from a refusal, and the coordinator at once sends batches that fit it, as parts of a checkpoint if need be.

**Test.** Peak at 40 and 100 gwei keeps a p99 of 12 s with no revert. The first fails when the refusal teaches nothing.

**Cost.** Smaller batches pay for more signatures, and parts for more calldata. For the Minter, see [coordinator-11](coordinator-11.md).

**Tried against it.** A second reading ran peak at steady, rising and jumping base fees. A steady 150 gwei kept a p99 of 12 s. A jump to 100 gwei kept 24 s, but beside a standby 128 batches reverted.
From 200 gwei the releases fell behind ([coordinator-21](coordinator-21.md)).
