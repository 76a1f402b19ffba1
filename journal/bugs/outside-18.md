Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestAFarSignerKeepsSigningThroughAnAllowedReorg$'

# A far signer stops, and then abstains, after a reorg of six blocks

**How it shows.** It breaks S6. At f22fcdc, in the story `changes`, signer-1 is 250 ms from its nodes each way. After a reorg of six blocks its feed stayed at one height for 9 s, and then said `abstaining`:
"the ashgrove node has not given the state of its newest blocks". The node was up, and signer.md names no such cause. It resumed by itself about 2 s later. The machine was crowded, and no transfer was late.

**Cause.** A new branch is read one header at a time as far as `shallowReorg`, 8, and a step has `maxRounds`, 6. In the test, a signer that first hears of the new branch two blocks past the old head abstains after 3.5 s.
One block past it, it does not. That the run took 9 s is put down to the crowded link, which is not shown.

**Fix.** `shallowReorg` is 3, so the single headers, a batch and the states fit in one step.

**Test.** Reorgs of 1 to 7 blocks, first heard of 0 to 20 blocks on. Five of the 49 cases failed before the fix.

**Cost.** A reorg that reaches three blocks below the new head is read 16 headers at a time, where that began at eight.

**Tried against it.** The signer's other tests, with their limits on requests, and the simulation.
A second reading saw those five cases fail without the fix. It played 678 reorgs, up to 31 deep under four sets of confirmations, to shorter and longer branches, and half of them with a second reorg a step later.
No step left the signer abstaining, where 257 cases did without the fix. The story was not run again for this.
