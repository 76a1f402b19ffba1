Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^(TestOneDearBlockDoesNotSetTheTipForLong)$'

# One dear block sets the tip of releases for 16, where they take over half of blocks that stay full

**Found by** the coordinator's model of a market, after the fix of [coordinator-63](coordinator-63.md).

**How it showed.** Others took one block at 50 gwei, and then filled the rest of each at half a gwei. Releases tipped 56 gwei or more for 16 blocks.

**Cause.** The floor followed the median tip down. Where releases took over half of a block, that was their own.

**Fix.** The same request now reads the tips at each tenth of the block's cheaper half. The floor follows the dearest that is below it and not the coordinator's own.

**Limit.** A block of which releases take over nine tenths still shows nothing of the crowd in those tenths. That is a choice: its last gaps go to small transactions at any price. Such blocks have no room to make up for a lost one, so the floor stays for 16.

**Test.** It was an expected failure, and now also runs with two coordinators. The model's blocks report the crowd's share. It was not played on real processes.

**Cost.** None seen.
