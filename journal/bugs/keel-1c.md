Status: open
Test: go test ./internal/chain/bridge -count 1 -run '^TestTheGasForTransfersThatArePassedOverGrowsInProportion$'

# The gas of `forward` grows with the square of a parcel's transfers that are passed over

**Found by** the review of 0.4.0, by reading. The test reproduces it.

**How it shows.** A call takes 384,984 gas for 64 such transfers, and 2,745,863 for 256. Whoever forwards a parcel pays that, also for the sake of one good transfer in it.

**Cause.** `Forwarder._nthBit` counts from the parcel's first transfer for each one.

**The fix is built, and not in service.** See [next-ends](../next-ends.md#4-the-forwarder). It needs [loose-8](loose-8.md) fixed.
