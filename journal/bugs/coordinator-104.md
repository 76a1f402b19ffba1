Status: fixed
Test: go test -C lab ./sim -count 1 -run '^(TestNoReleaseIsLateAtTheMaxFeeDespiteRestarts)$'

# After a restart at the max fee, smaller releases beside a large one are late

**Found by** the simulation, after the fix of [coordinator-100](coordinator-100.md).

**How it showed.** In the setting of [coordinator-103](coordinator-103.md), the smaller releases' p99 was 33 s.

**Cause.** A new process could not replace the batches of the last, and sent nothing for the rest of that block. The large release then took the next.
A block was also lost, at any fee, whenever a simulation became due while a batch was pending, since nothing could follow that batch.

**Fix.** It sends behind transactions that it neither knows nor can replace (`txmgr.SkipUnknown`). A pending batch is itself simulated (`vetPending`).

**Test.** It now limits the longest wait, and not the p99.

**Cost.** What follows unknown batches can revert. That was up to four small batches in a history with eleven restarts.
