Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestTheTipOfDistantTwinsStaysLevelInBlocksThatAreFarTooSmall$'

# In blocks that are far too small, two distant coordinators still outbid each other

**How it shows.** It is what is left of [coordinator-24](coordinator-24.md). In a model whose blocks hold 35% of the releases, two coordinators 500 ms from their nodes raised the tip from 1 gwei to 16 in 40 blocks, and it was still rising.
That entry saw 83 gwei. Two near ones reached `max_fee_gwei` when a fifth of their transactions, or of the replies, were lost. A lone coordinator stays under 1.2 gwei. Delivery goes on, and only gas is lost.

**Cause.** Traces of the model show three. A batch that is larger than the room in any block is bumped four times before it is made smaller. Two active twins replace their spoiled batches in every block, which adds an eighth each time.
And a lost transaction looks like one that was outbid. The model overstates the first, since a real node refuses a transaction that is larger than a block. It also gives every transaction a round trip of its own, where a real coordinator sends groups.

**Why it stayed open.** Since [coordinator-53](coordinator-53.md), a coordinator that has come first and not kept pace stops outbidding. That helps on the whole, but not in every case. In 60 runs of twins, in blocks that hold 25% to 96% of the traffic,
the geometric mean of the highest tip fell from 6.4 gwei to 3.9, the worst from 240 to 80, and they delivered 4% more. But 12 runs delivered 5% to 17% less, and in 5 the tip rose over 1.6 times as high. Small changes to the rules move single runs that much either way.
In 20 runs of 100 blocks, near twins tipped 11 gwei at most, where four had passed 200. Those without a crowd delivered up to 11% less, and most tipped more: 11 gwei against 1.9 at worst.
Not matching the median either was tried, and gained little.

**Fix.** What was left needed blocks smaller than one batch. A batch is now planned within the head's gas limit, so none is bumped that no block could hold.
In ten runs of twins, in blocks that hold 150 to 350 releases, the highest tip fell from between 14 and 500 gwei to at most 3.7, and they used 81% to 88% of the space, where they had used 45% to 73%. It was not played on real processes.

**Test.** It requires at most 3 gwei in blocks that hold 35% and 25%, and that releases catch up and the tip falls once blocks have room.

**Cost.** In blocks just under `max_tx_gas` the model delivers 4% less.
