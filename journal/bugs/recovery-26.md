Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^(TestAResumeDoesNotChangeWhatARepairLeftDue|TestAResumeChangesNoVerdict|TestARightRepairWithAnOldBasisIsNotUndone)$'

# The fix of recovery-18 had a plan void one transfer, and repeat another

**How it showed.** A repair wrote off a payout, and a too-deep reorg replaced its basis. The next repair rightly left an equal burn due. After the
resume the audit said UNSOUND, and a third repair voided that burn. Also, a call that was right but stated an old basis was undone, so 30 was
deposited and 50 minted. A second reading found both.

**Cause.** Since [recovery-18](recovery-18.md), a true basis took the place of what a repair had left settled. A repair without a true basis
lost its bound as soon as the next one was resumed, and the next one's basis took in the later burn.

**Fix.** A resumed repair with a true basis covers that and what it left settled. One without keeps a bound: what the last repair of those
deliveries left settled.

**Test.** All three fail with the fix of recovery-18 alone, the random one at 6 of 600 seeds, and pass on the code from before it.

**Cost.** None.

**Tried against it.** 4,000 histories with reorgs past earlier repairs, and 300 seeds of each other random test of internal/tools/repair.
A further reading read the change and ran 300 new seeds of each random test, and found nothing.
