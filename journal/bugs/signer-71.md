Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestAStandbyReleasesInTimeAfterASignerIsLateForAnEpoch$'

# A signer that is late for a new epoch, and then a failover, make the first releases after a repair wait 36 s

**How it showed.** Seed 86022363 (`storm`) ended with "stalled at tick 594: ashgrove has stood at 0/0/0 for 31 s, with 21/5/5 queued". The fault was the simulation's check.
One signer is gone, one lies, and the leading coordinator is gone. The stall ends by itself: with that check switched off, all 31 entries are delivered at tick 600, and the run passes its other checks.
The seed fails alike at 560b19e, at the same tick and with the same transaction, so no later change caused it.

**Cause.** Two waits add up. Either fits in the 30 s alone.

| Tick | What the trace shows |
|---|---|
| 564 | Ashgrove's block 109 makes the last repair final, so the signers may enter epoch 3 |
| 565, 569, 574 | Signers 4, 1 and 2 first serve epoch 3. All three are needed. Signer 2's `Settle`, which reads the epoch, was not run between 564 and 574 |
| 576 | Block 110 is within the standby's `patience` of the quorum, so it proves nothing against the leader |
| 588 | Block 111 is empty too. The standby takes over, and sends one batch |
| 600 | Block 112 includes it |

The seed was played again with `Settle` run at every step from a chosen tick on. With the quorum at 566, 569, 570 or 572, the batch is in block 111, after 24 s. With it at 573 or 574, it is in block 112.

The 10 s are the simulation's doing: it runs `Settle` at random, and lets it fall that far behind even when no fault is under way (`maxSettleLag`). Its limit of 30 s has no room for that beside a failover.
By reading, a real signer calls `Settle` twice a second, so it would take an Ashgrove node that answers or follows about 9 s late. The case was not played on real processes.

**What it costs a user.** One more Ashgrove block, once, for releases that have already waited out a repair and its confirmations. Nothing is lost or paid wrongly.

**Fix.** The check for a stall is meant for times when nothing is wrong, but it counted the seconds in which the simulation itself did not let a signer that was needed look at the ledger.
It now leaves out exactly those: the signer is not in the epoch, no `Settle` has been started for it since the epoch became final, and the others are no quorum. The lag, the limit and every seed's course are as they were.

The services are unchanged. A signer must not enter an epoch before it has seen that it is final. A standby could send the first batches of an epoch at once, but it would then copy a healthy leader's after every repair,
and a longer lag would fail the old check all the same. That was not built.

**Test.** It stages the case, with a signer that may look 0 to 23 s late, and wants the releases within 26 s of that. Under the old check, 12 s fails with the seed's message. The seed is in `seeds.txt`.

**Cost.** None for users. After a repair the check ends later by the seconds that were withheld, which are ten at most.

**Tried against it.** Two planted bugs are found as stalls: a signer that enters an epoch one block late, and a standby that waits 10 s longer after a repair.
By a second reading, the allowance ends when a signer's next `Settle` starts, whatever that does, so no fault of a service can prolong it.
