Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestAFailoverKeepsUpBehindASteadyTip$'

# In full blocks with a steady tip, a change of coordinator makes releases miss the 30 s

**How it shows.** It breaks T1, T3 and T9. The run that showed [outside-13](outside-13.md) was repeated on real processes at 1edb587, after that fix. The p99 for releases was 33.2 s, and the longest wait 35.2 s.
Releases were still a block or more behind after 11 of 15 blocks. They fell further behind twice: 18 s after the first coordinator was killed, and 6 s after it came back. Nothing was lost.

**Cause.** In the model, the leader's tip kept falling back to the others' ([coordinator-63](coordinator-63.md)), and a standby's first offer only equalled it, although that work had already lost a block.

**Fix.** That of coordinator-63. A standby that takes over after a full block with no deliveries also starts an eighth above that block's median tip.

**Test.** In a model with two coordinators, the leader is lost for a minute, at three moments. At one a release waited 41 s, which was an expected failure. It was not shown that the model and the real run failed for the same reason.

**Cost.** That eighth, while blocks stay full.

**Tried against it.** 108 more losses of the leader, with other room, tips, distances and moments. 41 were late, by up to 48 s. Now the longest wait is 25 s.

A second reading repeated the script on real processes, with the fixes of coordinator-71, -73 and -74 as well. **The p99 for releases was 16.7 s, and the longest wait 17.7 s**, in one run of 50,990 transfers. The test fails without the fix.
The run kept 27 of 28 checks. Eight of 12,810 questions went unanswered with no fault to explain it. The three that were read are 503s from a replica that had yet to index a block, as in [outside-13](outside-13.md).
The machine had several times more work than cores. That was not traced.
