Status: open
Test: go test -C lab ./sim -count 1 -run '^TestASmallBatchSurvivesAShortDelay$'

# A small batch that is right on time and 30 s late can revert in between

**How it shows.** Seed 90006724, one of two that failed among 25,000 at 2fe2203. A distant coordinator's batch lands 2 s late and reverts with `LaneLeftShort(1, 5, 8)`.
It is no regression: f22fcdc gives the same fingerprint. With that one check switched off, the run passes, and the next batch succeeds two blocks later.

**Cause.** `planner.finish` tries the Minter's rule for small deliveries at two times, now and after `maxDelay`, and takes that for all between. But the room that a batch leaves does not
only grow with the delay: it drops when the next large entry fits. This batch took lane 1 to 5, with an attestation that signs it to 8, and the burst cap was 277,778 in 5 s:

| Delay | Room before | Lane 2's entry of 201,546 | Room after | Lane 1's limit of 25,000 |
| --- | --- | --- | --- | --- |
| 0 s | 55,556 | waits | 9,807 | does not fit, so the batch passes |
| 2 s | 111,111 | waits | 65,362 | fits, so it reverts |
| 30 s | 250,000 | is consumed | 2,705 | does not fit, so it passes |

The oracle is right: `maxDelay` says that a batch is sure to pass for 30 s.

**Why it is open.** It costs gas and a block or two of Brindle, and needs a burst cap that a few transfers fill. No fix was built. `finish` could try every second up to `maxDelay`, but it
would then refuse more plans, and `fill`, the fallback, also looks only at 30 s. Where every plan is refused, mints would wait for the refill, which can cost more than the revert.

**Until then.** Keep the Minter's burst cap well above the largest transfer.

**Test.** That seed, which is expected to fail.
