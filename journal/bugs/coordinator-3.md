Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestAStrangerCannot'

# A stranger made both coordinators stand down

**How it showed.** At peak, a stranger did all the work for four blocks, and then delivered one checkpoint a block. Neither coordinator sent anything, and p99 was 165 s.

**Cause.** A coordinator that had stepped down held its rival only to the first batch that it would have sent.

**Fix.** It plans all the batches of the next block, and adds up what the rival owes from block to block.

**Test.** The original case has a p99 of 22 s, and fails when only the first batch is planned.

**Cost.** Each takeover can cost one block's batches in reverts.

**Tried against it.** A stranger who does all the work whenever a coordinator has sent any, and the least while both watch: p99 23 s.
A second reading ran both tests, and then slow rivals in nearly full blocks, which did break P5 ([coordinator-18](coordinator-18.md)).
