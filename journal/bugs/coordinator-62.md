Status: limit
Test: go test ./internal/services/coordinator -count 1 -run '^TestDistantCoordinatorsKeepUpWithOneBlockInThree$'

# A stranger who takes two blocks in three makes distant coordinators just late

**How it shows.** It is what is left of [coordinator-51](coordinator-51.md), and breaks T1 and T6. In a model, a stranger fills two Ashgrove blocks in three, and delivers a quarter of the traffic in each block.
With one coordinator or two, 200 ms from their nodes, releases wait just over 30 s. Near ones keep it to 29 s. At 560b19e it was the same with one, and 41 s with two.

**Cause.** What the stranger leaves must wait for the third block, which makes 29.3 s. The last releases of a slot are signed 0.3 s before its block, which is too late from 200 ms away. They wait for the next one that is free, and so a second longer. The model gives the stranger its blocks at any tip. A real one must outbid the coordinators, as in [outside-12](outside-12.md).

**Why it stayed open.** No bid can help, since the model ignores it. The rules of [coordinator-63](coordinator-63.md) and [coordinator-53](coordinator-53.md) left the wait at 30.3 s. Only reading and sending within those 0.3 s would.

**What is left is a limit.** P5 needs blocks that include transactions at the highest fee. The test requires that releases are at most one block late, and catch up.
