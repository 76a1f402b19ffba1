Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestAFailoverKeepsUpBehindASteadyTip$'

# In full blocks with a steady tip, a change of coordinator makes releases miss the 30 s

**How it shows.** It breaks T1, T3 and T9. The run that showed [outside-13](bug-outside-13.md) was repeated on real processes at 1edb587, after that fix. The p99 for releases was 33.2 s, and the longest wait 35.2 s.
Releases were still a block or more behind after 11 of 15 blocks. They fell further behind twice: 18 s after the first coordinator was killed, and 6 s after it came back. Nothing was lost.

**Cause.** Not established. By reading, an offer that equals the median is not bumped while each block takes some of its batches. That leaves releases a block behind, with none to spare for a failover.

**Why it is open.** An equal offer is now bumped ([outside-13](bug-outside-13.md)), and the same script on real processes then had a p99 of 23.3 s, in one run.
But the model still waits 41 s, now when the leader is lost after 54 s and no longer after 78 s. So the moment matters, and that run may have had a good one.
By reading, a standby's first offer only equals the others' tip, and loses one more block. A higher one after a full block has not been tried.

**Until then.** Releases catch up by themselves.

**Test.** In a model with two coordinators, the leader is lost for a minute. At one of three moments of that loss a release waits 41 s, which is expected to fail. It was not shown that the model and the real run fail for the same reason.
