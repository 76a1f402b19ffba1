Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestMintsKeepUpWhateverTheWayToTheBlockProducer$'

# With the default limits, mints fell behind peak on a long or unsteady way to the block producer

**How it showed.** In the simulation, a coordinator 500 ms from its node fell behind peak. Most of that is the simulation's own: it steps a coordinator once a second, and not ten times, so a request that outlasts
its second costs a block. A model with the real pace of steps kept up at 500 ms, but showed two true cases. With a near node whose transactions take half a second more to reach the producer, mints waited 59 s after four minutes.
With a node 1 s away and 300 ms of jitter, they waited up to 119 s. Both grew without end.

**Cause.** Peak needs 61% of the Minter's blocks. The first coordinator judged its distance by its reads alone, so it waited to see each batch included, and used every other block. The second sent its batches exactly a block time apart.
Where they arrived near a block's end, two met in one block, those behind them reverted too, and the new start had the same timing.

**Fix.** In a backlog, a coordinator also counts as distant once four batches in a row have missed their first block. After two have met in a block, batches go a quarter of a block further apart for 128 blocks.

**Test.** The two cases, and the worst timing at 500 ms. In the sweep below, before the fix, they had waits of 59 s and 119 s, and 25 reverts.

**Cost.** For those 128 blocks, a backlog clears at four fifths of the pace. The simulation rounds that gap up to two seconds, so its far coordinators fall further behind.

**Tried against it.** Six distances up to 1 s, ten timings and two amounts of jitter: no wait exceeded 19 s, and at most 6 batches reverted in four minutes. `default-limits` on real processes, with both coordinators
500 ms from their nodes, had a mint p99 of 11.4 s after the fix. It was not played before it.
In a second reading a stranger filled every 5th to 100th block, to keep the wider gap in force. Up to 500 ms from its node, no mint waited over 23 s. At 1 s, with a tenth or a fifth of the blocks
filled, the wait was 31 s and 34 s, and 46 s without the gap. That misses P5, and is a case of [coordinator-31](coordinator-31.md).
