Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestOneHighTipAfterAReorgDoesNotSetThePriceOfReleases$'

# One costly transaction set the price of releases after a reorg

**Found by** the review of 0.4.0. An independent tester reproduced it.

**How it showed.** One transfer that tipped 300 gwei, and a reorg of one block, took releases from 0.001 to 337.5 gwei.

**Cause.** For three blocks after a reorg, the coordinator outbids the head's median tip, since orphans compete for those blocks. In a nearly empty block, one transaction is the median.

**Fix.** In a block with room, a sender matches a median only up to [16 times the tip that its nodes suggest](../bids-in-blocks-with-room.md), plus the base fee.

**Cost.** If a reorg brings back a crowd that tips more than that, releases lose one block, until a full one shows its price.
