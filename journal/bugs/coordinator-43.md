Status: not a bug
Test: go test -C lab ./sim -count 1 -run '^TestABacklogOfMintsInSmallBatchesClearsInTime$'

# The simulation demanded a delivery in blocks before which it gave the coordinator no step

**This was a fault of the test, and no bug in the product.** Nothing in the coordinator was changed for it.

**How it showed.** Seed 84018750 (`flood`) ended with "brindle has reached only 392 of 400 in 64 s". The standby was the only coordinator, near its node, and each batch held one checkpoint of 8 entries.
The limit allows one block for each checkpoint, and 22 s besides. The coordinator had no transaction in 24 of the 65 blocks.

**Cause.** The simulation's, as these runs of the seed show.

| Run | Result |
|---|---|
| Note each block before which the coordinator had no step since the block before | They are exactly the unused blocks from 36 on, 20 in all. The actors are shuffled in every second, so that happens to one block in four |
| Note restarts | The story restarts every service at tick 30. Blocks 32 to 35 are the new standby's start and its `patience` |
| Leave out the coordinators' restart | The run of unused blocks is gone, and the others are again exactly those with no step |
| Give it the missing steps | Only 32 to 35 are unused, and the seed passes with 21 s to spare |

No coordinator could use such a block: a batch sent for it would land in the block before, which takes only one. A real one steps at every head, and ten times a second.
At that pace it uses 60 blocks of 60 (`TestANearCoordinatorUsesEveryBlockOfTheMinter`, in `internal/services/coordinator`). The case was not played on real processes.

**What changed.** Only the simulation's check of pace. While it measures, a near coordinator that has had no step since the last block gets one, and each of the first five such blocks comes off the time allowed.
That alone caught a slow coordinator less often than before, so a near one may now also leave only four blocks unused straight after a delivery of its own. No more than two were seen in about 4,500 runs.

| A coordinator that is made to skip | Floods that caught it before, of about 780 | Now |
|---|---|---|
| Every other block | 22 | 156 |
| One in three | 9 | 90 |
| One in four | 11 | 56 |
| One in eight | 3 | 11 |

The first is now a planted bug. The seed and the story are unchanged, but a `flood` takes another course from its first added step.

**Cost.** None in the product.

**Tried against it.** A second reading logged each block with the added steps switched off, and agrees: but for the restart's four, every block without a delivery had had no step before it. With the steps, every block after the restart has one of the coordinator's.

Seed 85004160 had been late too, and passed after this change. **That one was a real stall, which the change hid**: [coordinator-52](coordinator-52.md). The simulation no longer has a near coordinator miss heads while it measures the pace, so a test of the model does.
