Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^(TestASlowRivalDoesNotHoldUpReleasesInNearlyFullBlocks|TestTheFasterCoordinatorKeepsNearlyFullBlocks)$'

# In nearly full blocks, another coordinator's copies held up releases

**How it showed.** In a model at peak whose blocks have a fifth to spare, one coordinator was limited to 2,000 releases a block, and the other had the default limits. Releases waited 53 s after three minutes, and
the wait grew. A coordinator that died while both were sending could cause one wait of 36 s, through the batches that it left in the mempool.

**Cause.** Nothing settled which of two coordinators a full block belongs to. The one that was left out replaced its spoiled batches, which must offer an eighth more, and so came first in the next block. Whenever the slow one came first,
the other's copies of the same entries took the rest. Outbidding alone had been tried, and only set them bidding.

**Fix.** Two rules settle it. A standby that takes over from a rival that is still delivering outbids it at once, provided that it can keep up with the traffic itself. A coordinator gives way at once, and cancels its batches, when a block
left some of them out and a rival delivered half a block's arrivals beyond all of its own that were included. One that had next to nothing in such a block only matches the tip at its takeovers in the next 16 blocks.

**Test.** The original case was an expected failure, and passes. The second test has either coordinator slow, at three paces.

**Cost.** Such a takeover tips half as much again for the batches that it sends before its first block.

**Tried against it.** Slow leaders, slow standbys, twins and a leader that dies, at two distances, in blocks with 3% to 94% to spare. No wait exceeded 27 s, against 65 s before, and no tip 2.2 gwei. A stranger who outbids
every block and delivers slowly can still make the coordinators' copies waste its space, much as it could fill it. That was not run. `slow-rival` passes, with a p99 of 8.3 s for mints and 19.9 s for releases.
A second reading ran that stranger. One that takes half of each block with deliveries holds releases up no more than before the fix, but one that fills some blocks did ([coordinator-26](coordinator-26.md),
[coordinator-27](coordinator-27.md)). It also found [coordinator-28](coordinator-28.md).
