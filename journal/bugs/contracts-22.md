Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestARivalCannotUseTheGapsBetweenBatchesToPostponeLargeDeposits$'

# A rival could postpone the larger lanes' turns again and again

**How it showed.** With both coordinators 500 ms from their nodes, a rival took each block that they were about to use, for lane 0 if it could. The larger lanes' p99 was 58 s at half of peak,
and 44 s at 20 deposits a second. Before the fix of [contracts-20](contracts-20.md), no wait in those lanes exceeded 11 s.

**Cause.** Any two idle blocks postponed their announcements, also during a postponement. A distant coordinator that is losing its blocks leaves such gaps all the time.

**Fix.** It takes four idle blocks in which the announcement was binding. The postponement is 20 blocks, so that lane 0 keeps about its share.

**Test.** Both rates, which failed before. The larger lanes' p99 is 11 s. `Turns.t.sol` has the rule, and the invariants forecast it.

**Cost.** Under announcements that no coordinator can serve, with a signer 15 s behind, the remittances' p99 is 28 s, against 25 s. With every coordinator 100 ms from its node it is 34 s, against 28 s, and at 200 ms 48 s, against 30 s. A new deployment is needed.

**Tried against it.** Its author ran two and three idle blocks, which were not enough, and a rival that wins every block but the four after an announcement binds, under which no wait exceeded 15 s.
From 1 s away the gaps are still long enough, which is part of [coordinator-31](coordinator-31.md).
A second reading ran contracts-20's case with other phases, rates of large deposits and distances. Up to 50 ms the remittances' p99 stayed at 29 s or less, although a few waited 34 s. From 100 ms it breaks P5, which this fix made worse,
and which is now a case of coordinator-31. By reading, the contract, the coordinator's forecast and the invariants have the same rule.
