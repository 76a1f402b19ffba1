Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestCoordinatorsAt200msKeepP5ForLongWhileTheBaseFeeSwings$'

# A base fee that swings up to 61 gwei still holds coordinators 200 ms from their nodes below peak

**How it shows.** In a second reading of [coordinator-88](coordinator-88.md), with a stranger that only announces, and runs of 720 s in place of 288 s. No transfer is wrong. The p99 of mints, in seconds:

| Base fees in turn, in gwei | Before that fix | With it | If it took three high fees |
| --- | --- | --- | --- |
| 55, 61 | 83 | 35 | 38 |
| 55, 55, 61 | 57 | 21 | 20 |
| 61, 61, 55, 55, 55, 55 | 35 | 19 | 35 |
| 61, 55, 61, 55, 49, 49, 49, 55 | 18 | 43 | 18 |
| the same with 61, 55 three times | 46 | 36 | 36 |
| the same with 61, 55 four times | 74 | 60 | 56 |

So that fix only slows the backlog in its own case, and it brought on the fourth.

**Cause.** By reading, a distant coordinator must guess whether the next fee forces a cut, and has too few blocks to make up for a wrong guess ([coordinator-31](coordinator-31.md)).

**Why it stayed open.** The fix stays, since the old bug was worse: it broke P5 in five of these, and by more. Narrowing it to three high fees was built and dropped, because it only trades the fourth case for the third.

Allowing for one rise of the base fee in `MostGas`, in place of two, was built too. Both cases of the test then kept P5, and no other test in `turns_test.go` failed. But by reading, that is because 61 gwei no longer forces a cut,
so the tests of cutting at that fee would stop testing it. These are the p99s at higher fees, over 360 s:

| Base fees in turn, in gwei | As it is | With one rise |
| --- | --- | --- |
| 64 | 36 | 15 |
| 62, 69 | 60 | 21 |
| 69, 62, 69, 62, 55, 55, 55, 62 | 29 | 16 |
| 44, 49, 55, 62, 69, 62, 55, 49 | 70 | 57 |
| 55, 61, 68, 76, 68, 61 | 68 | 53 |
| 60, 67, 75, 84, 74, 66 | 72 | 83 |

From 20 ms, all were between 11 and 16 s either way. So it helps in most cases, makes one worse, and closes neither this bug nor [coordinator-89](coordinator-89.md). It was not kept.
It is the most promising start for another attempt, which must also move `noteCost`'s threshold and the fees of those tests.

**Fix.** [The Slot](../rationed-slot.md) replaced announcements and the rule for parts. A batch can end anywhere, so there is no cut to guess at. Both cases keep P5, with a different holder for each mint in place of one for all.

**What is not fixed.** The test above always minted to one holder, and now has 2% new ones. If every mint is to a new holder, which it never played, the p99 after four minutes is 32 s.
That takes distance ([coordinator-31](coordinator-31.md)) and the fee cap ([coordinator-32](coordinator-32.md)) together, and less of each than either limit needs alone.
