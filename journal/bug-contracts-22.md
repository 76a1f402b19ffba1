Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestARivalCannotUseTheGapsBetweenBatchesToPostponeLargeDeposits$'

# A rival could postpone the larger lanes' turns again and again

**How it showed.** With both coordinators 500 ms from their nodes, a rival took each block that they were about to use, for lane 0 if it could. The larger lanes' p99 was 58 s at half of peak,
and 44 s at 20 deposits a second. Before the fix of [contracts-20](bug-contracts-20.md), no wait in those lanes exceeded 11 s.

**Cause.** Any two idle blocks postponed their announcements, also during a postponement. A distant coordinator that is losing its blocks leaves such gaps all the time.

**Fix.** It takes four idle blocks in which the announcement was binding. The postponement is 20 blocks, so that lane 0 keeps about its share.

**Test.** Both rates, which failed before. The larger lanes' p99 is 11 s. `Turns.t.sol` has the rule, and the invariants forecast it.

**Cost.** Under announcements that no coordinator can serve, with a signer 15 s behind, the remittances' p99 is 28 s, against 25 s. A new deployment is needed.

**Tried against it.** Its author ran two and three idle blocks, which were not enough, and a rival that wins every block but the four after an announcement binds, under which no wait exceeded 15 s.
From 1 s away the gaps are still long enough, which is part of [coordinator-31](bug-coordinator-31.md).
