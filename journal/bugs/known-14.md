Status: open
Test: none, since it has not been reproduced

# P5 is timed to the first delivery, even if a reorg undoes it

**Found by** a reading of the outside check's results. To the release that lasted, the p99 was 74.5 s in `peak` and 32.9 s in `surge`. No bridge can prevent the reorg, so what counts is the time from it to the new release.

**Tried.** In the simulation at peak with the default caps, two reorgs of six blocks, 96 s apart, each lost all of their deliveries. Every lane was back at its old cursor within 30 s, on a branch as long and on a shorter one.
`TestTheBlockAfterAReorgOfAshgroveMakesItGood` holds lane 0 to one block.

**Why it is open.** Neither the scenarios' checker nor the outside check measures that time on real processes.
