Status: fixed
Test: go test ./internal/services/signer -count 1 -run 'ShorterBranch|BelowItsRecord|HeldBackWaits|AViewBefore' && go test -C lab ./sim -count 1 -run '^TestFinalDepositsMoveWhileAShorterBranchRegrows$'

# After a reorg to a shorter branch, signers abstained until it had regrown

**How it showed.** Seed 84021869, a storm, ended with `stalled at tick 330`: Brindle had minted nothing for 38 s after the faults ended, with three deposits due. It was a delay.

**Cause.** A signer gave no answer below the height in its record, because a node that resyncs also passes through orphaned branches. But the record is written before
the signatures, and they can be missing: after a restart, or while deposits [wait for Brindle](monitor-5.md). A replay that printed each signer's record and feed showed this:

- The deposits became final during an outage. At ticks 281 to 283, four signers recorded them at height 228. Three of those held them back, since Brindle's time was still old. Only signer 4 signed them.
- Ashgrove's blocks 222 to 228 gave way to one. Signer 1, whose record was old, signed at height 223. So there were two signatures, and never a quorum before the reorg. The coordinator had no part in it.
- With the simulation's patience raised, the other three signed at ticks 348 and 349, when Ashgrove was back at 228, and the mints followed at ticks 350 to 354.

**Fix.** Below the recorded height, a signer signs what is final at its node's head, if all of these hold. It still shows `abstaining`, leaves its record alone, and cannot halt there.

- The record covers that checkpoint, and the node's chain has the record's anchor. So what it signs is a prefix of what it had recorded.
- The head is stamped no earlier than the head at which the record was made. A node that lags or resyncs fails that, so the signer signs nothing from it, as before.
- Under a tag, it is the confirmations that have moved the final block back, and not the tag.

**Tests.** The seed, whose story and oracle are unchanged. In internal/services/signer: after a restart, after a wait for Brindle, and under a tag, which all failed without the fix.
Others require silence beside a node that lags, an orphan of the past, a branch without the anchor, and a disk that cannot sync. Taking out the check of the time, either check of the anchor,
or that of checkpoints that were held back makes one of them fail.

**Cost.** The record has a new field, `time`. A record without it behaves as before until it is next written. A shorter branch whose head carries an old timestamp
delays the signatures until it has a new block. Under a tag, each step reads two more headers while the branch regrows.

**Tried against it.** Its author played 1,500 random histories against one signer, as [signer-15](signer-15.md) describes. They had 6,137 signatures made below the recorded height, and found nothing.
Of 150 of them, one signs two histories without the check of the anchor, and 28 stall without the fix.
The first version had a fault, found by reading and shown by `TestAViewBeforeTheCursorDropsNoLaneCheckpoint`: under a tag, a final block that went back by over 1,024 lane checkpoints made the signer drop those that it served.
A second reading saw its test fail with the fix undone. By reading, it found no way to a second history or a false halt below the record.
The second reading also played 400 random histories, which found nothing.
