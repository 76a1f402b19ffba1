Status: fixed
Test: go test -C lab ./sim -count 1 -run '^(TestTheMonitorMayPauseOverALostBurnWhoseReleaseWasOrphaned)$'

# The simulation's oracle takes a true deep reorg for a false alarm

**Found by** the simulation: seed 77006087 of 530cbd75. An independent test of the coordinator traced it.

**How it showed.** A reorg of Ashgrove orphaned a release, and one of 12 Brindle blocks then took its final burn. The monitor reported `deep_reorg`, and the oracle objected.

**Cause.** The oracle knew a cause for a pause only if the two present heads had parted. But signatures exist for a burn that is gone, so the monitor was right.

**Fix.** In a story with too deep a reorg, it accepts a `deep_reorg` if the finding's block, orphaned or not, consumed what the source no longer holds.

**Test.** The scripted history. Without the correction it fails with the seed's message.

**Cost.** None.
