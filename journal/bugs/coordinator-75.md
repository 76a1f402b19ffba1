Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^Test(BatchesThatTheFeeCapHoldsBelowACrowdAreMadeSmaller|TheFeeCapIsNotTriedAgainAboveACrowd)$'

# Under geth's fee cap, batches stayed below a crowd that smaller ones could outbid

**How it showed.** It breaks T1 and T9. In a model with that cap and 100 burns a second, others filled the blocks at a steady 180 gwei. Four in a row had no release, and releases waited 59 s, as they did before [coordinator-63](coordinator-63.md).
At 150 gwei they waited 35 to 39 s, against 23 s before that fix.

**Cause.** The cap allows a batch of 6,600,000 gas 150 gwei. Its replacement went at that price, which is no error, and was made smaller only after four bumps had failed.
And a cap is forgotten after a minute, so the batch that found it again went below the crowd, and held up those behind it.

**Fix.** If the cap keeps a replacement from beating a full head's median tip, the coordinator plans smaller batches at once. It does not forget the cap while it stays above a crowd and blocks take its batches.

**Test.** A crowd at 160 gwei. Without the first part a release waits 47 s, and without the second two batches go below the crowd.

**Cost.** A cap that the operator raises is noticed only a minute after the crowd has gone, or has begun to shut the batches out.

**Tried against it.** Steady crowds of 40 to 280 gwei, with one coordinator and two. Up to 220 gwei no release waited 30 s. At 280 they waited 32 to 62 s, against 59 s, and at 400 up to 95 s, against 117 s.
The model pays a part of a checkpoint as if it were whole, so it cannot be trusted where batches are that small. What is left belongs to [outside-12](outside-12.md).

A second reading saw both tests fail without the fix, and compared 40 cases under the cap with and without it and coordinator-71's: one block or six, at 100 to 450 gwei. Near its node, no wait grew.
From 500 ms away five of 20 did, one from 24 s to 39 s. But the model charges a round trip for each batch of a group, which really go at once. With one for the group, two waits grew, from 24 s to 26 s,
and the late cases fell from six to two, both behind a steady 450 gwei.
