Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestALateTipCountsIfItsRepeatFails$'

# A late median tip was dropped if its repeat failed

**How it showed.** The fix of [coordinator-90](coordinator-90.md) caused it. In the model, most nodes lagged by 1.5 to 7 s, a crowd came, and the nodes refused a reading that followed another at once, as a rate limit can.
Releases waited up to 36 s and were late in all 72 cases, against none before that fix. Where three rereadings in ten failed at random, 8 were late, against 2.

**Cause.** A failed repeat threw away the first answer too.

**Fix.** The first answer then counts. By reading, that gives a liar nothing: if no other node answers the repeat, it could as well have lied twice.

**Test.** That case, with a lag of 7 s. Without the fix, a release waits 35 s.

**Cost.** One false rereading sets the tip again if the repeat gets no answer at all.

**Tried against it.** By its author only: the same cases, of which none and 2 are late, as before coordinator-90. The test of that bug still passes.

A second reading saw the test fail without the fix, and played 84 cases of the model: one or two coordinators, near or 200 ms away, a crowd, and lags of 0, 1.5 and 7 s. None was late.
Where every repeat failed, with or without a value beside the error, or gave 1,000 gwei, the highest tip was 45 gwei, as with no fault.
A false rereading whose repeat failed raised it to 500 gwei in 11 of 12 cases, as did one that was repeated ([coordinator-91](coordinator-91.md)). That is the stated cost.
By reading, a liar cannot make the repeat fail: each reading has its own 3 s, and fails only if no node answers. Nothing was played on real processes.
