Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestCoordinatorsAt400msKeepP5WhileTheBaseFeeSwings$'

# Distant coordinators fell behind peak by cutting checkpoints that fitted whole

**How it showed.** With both coordinators 400 ms from their nodes, no attacker, and a base fee of 49 and 55 gwei in turn, mints had a p99 of 30 s, and the backlog grew. With a stranger that only announced it was 33 s, and 34 s at a steady 55 gwei.
Before the fixes of [contracts-23](contracts-23.md) and [contracts-24](contracts-24.md), these were 19, 16 and 18 s.

**Cause.** Those fixes cut a checkpoint in more blocks. By reading, a part is smaller than a checkpoint, which a near coordinator makes up for by using every block. A distant one reaches about two in three ([coordinator-31](coordinator-31.md)).

**Fix.** For 32 blocks after it has sent a batch early, a coordinator cuts only when it did before those fixes.

**Test.** Those three cases, which fail without the fix. They are back at 19, 16 and 18 s.

**Cost.** Distant coordinators lose what those fixes had gained them. With 55 and 61 gwei and announcements, the p99 went from 16 to 19 s at 200 ms, and from 37 to 48 s at 400 ms, where it had been 35 and 45 s. That is part of [contracts-21](contracts-21.md) again.
With no stranger, at 400 ms, it went from 24 to 39 s, and with 46 and 51 gwei from 18 to 27 s. They had been 39 and 29 s. That is part of coordinator-31.

**Tried against it.** Eight patterns of the fee between 46 and 61 gwei, at 200, 300 and 400 ms, for 144 s. None that had kept P5 before those fixes breaks it now. Going by the measured round trip instead was worse at 200 ms.
A second reading found that a stranger could bring this on a near coordinator ([coordinator-87](coordinator-87.md)). One push of 16 or 30 s, or a few slow seconds on the link, did no lasting harm.
Runs of 288 s showed that it did break P5 at 200 ms, with 55 and 61 gwei ([coordinator-88](coordinator-88.md)).

**Since.** [The Slot](../rationed-slot.md) replaced announcements and the rule for parts. The test above now guards the same outcome.
