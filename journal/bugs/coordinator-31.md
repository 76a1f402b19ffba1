Status: limit
Test: go test -C lab ./sim -count 1 -run '^TestMintsCatchUpOnceALimitNoLongerApplies$'

# Coordinators far from their Brindle nodes fall behind peak if the Minter's blocks are contested

**How it shows.** In the simulation, with both coordinators 500 ms from their nodes, a rival that takes only the blocks that they are about to use makes mints wait 53 s, and the backlog grows. At 200 ms the p99 was 36 s.
At 500 ms a burst of 200 of the largest deposits is enough, with no rival: the p99 was 42 s, and 30 s at e7ea31b.
At 1 s and half of peak, a rival that prefers lane 0 makes the largest deposits wait 76 s.
With a signer 15 s behind, and two dishonest ones that let a stranger announce early ([contracts-20](contracts-20.md)), the remittances' p99 over five minutes is 34 s at 100 ms, and 48 s and growing at 200 ms.
Without the stranger it is 28 s and 27 s. The fix of [contracts-22](contracts-22.md) made this case worse: before it, the figures were 28 s and 30 s.
In a model with one coordinator 1 s away and 300 ms of jitter, a stranger who fills every fifth or tenth block makes mints wait 35 s to 82 s within three minutes, by the timing.
`TestAFarCoordinatorCatchesUpAfterSomeOfTheMintersBlocksWereFull` in `internal/services/coordinator` plays that.

**Cause.** Peak needs eight of the Minter's twelve blocks. A distant coordinator reaches about two in three once its batches have met another's, since it then spaces them out, and simulates before it sends again.
The larger lanes' turns take from those. From 1 s away it leaves four blocks idle, which postpones those turns ([contracts-22](contracts-22.md)).
An announcement that it cannot serve takes four blocks at a time, and it is late for some of the others.

**Why it stayed open.** The fix of [coordinator-30](coordinator-30.md) took 50 s to 36 s at 200 ms, and changed nothing at 500 ms. A second attempt had the coordinator keep its batches in flight after a loss, skip the simulation,
send behind a batch that a cap stops, and drop the spacing of [coordinator-23](coordinator-23.md), in several combinations. The best took the rival's longest wait from 53 s to 43 s at 500 ms, and from 43 s to 28 s at 200 ms, with the backlog still growing.
Without the spacing the burst's fell from 42 s to 22 s, but was 32 s over six minutes, and coordinator-23 needs that spacing. None was kept. Peak beside both larger lanes needs a batch in nearly every block.
Against the full blocks at 1 s, spacing batches by an eighth or a half of a block, instead of a quarter, left waits of 71 s and 74 s.

A third attempt had two parts: not to simulate after a batch fails while the Minter is taking deliveries, and not to step down while over 2,000 entries wait, so that each coordinator covers the blocks that the other misses.
These are the longest waits in runs of four to five minutes, for remittances unless it says otherwise.

| Case | As it is | No simulation | And no stepping down |
|---|---|---|---|
| The rival, at 200 ms | 45 s | 39 s | 22 s |
| The rival, at 500 ms | 78 s | 103 s | 43 s |
| Early announcements, at 200 ms | 51 s | 51 s | 38 s |
| The rival at 1 s and half of peak | 67 s | 26 s | 38 s |
| The same, for the largest deposits | 80 s | 12 s | 12 s |
| The burst, at 500 ms | 71 s | 77 s | 49 s |

It was not kept. Only in the first case do the remittances then keep P5, 14% to 49% more batches revert, and by reading two honest coordinators would go on copying each other for as long as a cap holds a backlog.
A standby that also takes over in any large backlog, and sending early in one, each helped some cases and hurt others. The model's full blocks stayed at 56 s or more, or at 47 s without the spacing, which brought coordinator-23 back.
One idea is untried: each batch could carry the entries of those ahead of it and ask for a part, so that it survives their loss. By reading, a whole checkpoint of new holders then has too little gas left, and an announcement forbids a smaller part.

**Why the turns stay.** Without them, a rival keeps a lane waiting until its deposits expire, however near the coordinators are ([contracts-8](contracts-8.md)). And the simulation's distant coordinators fell behind before there were turns:
over six minutes at 500 and 600 ms, with and without the burst, the longest waits were 41 to 61 s then, and 39 to 66 s with them. Some of that is the simulation's coarse clock, as coordinator-23 says. It has not been played on real processes.

**Why the postponement stays.** Without it, the largest deposits waited 34 s at 1 s, but the remittances 53 s, and [contracts-20](contracts-20.md) broke P5 with near coordinators too.

**Tried against it.** A further reading found the case of early announcements, and built no fix for it. With one coordinator near its node, the first case has a p99 of 18 s.
`TestLateMintsNeedTheirStatedCauses` keeps that run, and the one without the stranger. With both near, no wait in the case of the largest deposits exceeded 14 s. The expected failures demand a p99 of 30 s or more in a lane that has minted at least a tenth of its deposits.

Seed 92001426 of the simulation looks like this bug, but its cause is [coordinator-107](coordinator-107.md).

Seed 96021626 appears to be this bug, and a541f0c gives the same fingerprint. The coordinator that delivers the end of a backlog is 500 ms from its nodes, and a rival spoils some of its blocks with one entry each.
Mints keep moving, and the last eight are in flight when the oracle's 126 s end. Only the end of the trace was read, and the seed was not rerun without the distance or the rival.

**What is left is a limit.** With the Slot and [larger batches](../planning-by-cost.md), the three cases in the simulation keep P5, and are ordinary tests. If every mint is to a new holder, peak still needs six blocks in twelve, and at 500 ms the same rival leaves a p99 of 78 s. The model's case, with 490 mints a batch, is still late too. P5 is promised only with one coordinator near its node, which gives 16 s. The tests require that mints catch up afterwards.
