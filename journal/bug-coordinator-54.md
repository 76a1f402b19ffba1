Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestTheTipOfDistantTwinsStaysLevelInBlocksThatAreFarTooSmall$'

# In blocks that are far too small, two distant coordinators still outbid each other

**How it shows.** It is what is left of [coordinator-24](bug-coordinator-24.md). In a model whose blocks hold 35% of the releases, two coordinators 500 ms from their nodes raised the tip from 1 gwei to 16 in 40 blocks, and it was still rising.
That entry saw 83 gwei. Two near ones reached `max_fee_gwei` when a fifth of their transactions, or of the replies, were lost. A lone coordinator stays under 1.2 gwei. Delivery goes on, and only gas is lost.

**Cause.** It was not traced. By reading, a coordinator that is late with its batches or its cancellations shares a block with its twin, so neither's deliveries fill it, and each outbids the other.
The model gives every transaction a round trip of its own, where a real coordinator sends groups, so it overstates the distance.

**Why it is open.** No fix has been tried beyond coordinator-24's.

**Until then.** `max_fee_gwei` bounds the cost. While blocks are that small, run one coordinator.

**Test.** The first case, with coordinator-24's limit of 3 gwei, passes since [coordinator-60](bug-coordinator-60.md), at 1.7 gwei. In blocks that hold 25% the tip still reaches 48 gwei (368 at 560b19e), which is expected to fail.
