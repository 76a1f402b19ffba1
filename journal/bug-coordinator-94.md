Status: open
Test: go test -C lab ./sim -count 1 -run '^TestCoordinatorsAt200msKeepP5ForLongWhileTheBaseFeeSwings$'

# A base fee that swings up to 61 gwei still holds coordinators 200 ms from their nodes below peak

**How it shows.** In a second reading of [coordinator-88](bug-coordinator-88.md), with a stranger that only announces, and runs of 720 s in place of 288 s. No transfer is wrong. The p99 of mints, in seconds:

| Base fees in turn, in gwei | Before that fix | With it | If it took three high fees |
| --- | --- | --- | --- |
| 55, 61 | 83 | 35 | 38 |
| 55, 55, 61 | 57 | 21 | 20 |
| 61, 61, 55, 55, 55, 55 | 35 | 19 | 35 |
| 61, 55, 61, 55, 49, 49, 49, 55 | 18 | 43 | 18 |
| the same with 61, 55 three times | 46 | 36 | 36 |
| the same with 61, 55 four times | 74 | 60 | 56 |

So that fix only slows the backlog in its own case, and it brought on the fourth.

**Cause.** By reading, a distant coordinator must guess whether the next fee forces a cut, and has too few blocks to make up for a wrong guess ([coordinator-31](bug-coordinator-31.md)).

**Why it is open.** The fix stays, since the old bug was worse: it broke P5 in five of these, and by more. Narrowing it to three high fees was built and dropped, because it only trades the fourth case for the third.

**Until then.** Raise the node's `--rpc.txfeecap`, so that whole checkpoints fit, or run a coordinator near its node.

**Test.** The first and the fourth case, which are expected to fail.
