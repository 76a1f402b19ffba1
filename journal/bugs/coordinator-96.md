Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestTheMinterAcceptsEveryBatchAndNothingDeliverableIsLeft$'

# A small batch that is right on time and 30 s late can revert in between

**How it showed.** Seed 90006724, one of two that failed among 25,000 at 2fe2203. A distant coordinator's batch lands 2 s late and reverts with `LaneLeftShort(1, 5, 8)`.
It is no regression: f22fcdc gives the same fingerprint. With that one check switched off, the run passes, and the next batch succeeds two blocks later.

**Cause.** `planner.finish` tries the Minter's rule for small deliveries at two times, now and after `maxDelay`, and takes that for all between. But the room that a batch leaves does not
only grow with the delay: it drops when the next large entry fits. This batch took lane 1 to 5, with an attestation that signs it to 8, and the burst cap was 277,778 in 5 s:

| Delay | Room before | Lane 2's entry of 201,546 | Room after | Lane 1's limit of 25,000 |
| --- | --- | --- | --- | --- |
| 0 s | 55,556 | waits | 9,807 | does not fit, so the batch passes |
| 2 s | 111,111 | waits | 65,362 | fits, so it reverts |
| 30 s | 250,000 | is consumed | 2,705 | does not fit, so it passes |

The oracle is right: `maxDelay` says that a batch is sure to pass for 30 s.

**Fix.** The planner tries each second up to `maxDelay`, and prefers a plan that passes at all of them and takes lane 0 as far ([coordinator-101](coordinator-101.md)). If there is none, it sends the one that it sent before, so no mint waits for the refill.
A batch that opens a block for a large transfer has no such choice, and had the same fault. If a delay could spoil it, the same run goes as a part, which the rule exempts.

**Test.** That seed, and `TestABatchThatOpensABlockSurvivesAShortDelay` in `internal/services/coordinator`. Each fails without its half of the fix.

**Cost.** Planning a batch of mints walks its entries 29 more times. A plan of 1,500 entries took 0.23 ms in place of 0.05 ms, on a busy machine.

**Tried against it.** By its author, the planner alone played 3,000 random histories under burst caps that a few transfers fill. Of 511,538 batches, 33 would have reverted at some delay, of which 26 opened a block.
With the fix none would, the same value was minted, and no lane's longest wait grew by over a second. That model had no limit on bytes, no daily cap and no announcements.
It also passed 4,000 new seeds from 93,000,000.

A second reading added limits on bytes and gas, daily caps and lane checkpoints, and found coordinator-101. In the simulation, 48 histories under tight caps, with announcements, a rival, distance or a high base fee,
had the same longest and mean waits and reverts as at a541f0c. So did they when every batch that opens a block was made to go as a part, which happened 346 times under announcements.

**Since.** `LaneLeftShort` is gone, so no delay spoils a batch. The test above now guards the same outcome.
