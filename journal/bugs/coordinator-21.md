Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestPeakKeepsP5AtAVeryHighBaseFeeUnderGethsCap$'

# Under geth's fee cap, releases fell behind peak at a base fee of 200 gwei

**How it showed.** In the simulation, one coordinator kept P5 at peak with a base fee of 150 gwei. After 96 s at 200 gwei, the p99 was 45 s, and at 250 to 400 gwei it was 60 s or more.

**Cause.** The fix of [D2](D2.md) shrinks the batches to fit the node's cap of 1 ETH, and at most 64 were in flight. That is geth's limit only for transactions behind a gap in the nonces.

**Fix.** Up to 256 are in flight. Peak takes 104 a block at 200 gwei, and 144 from 250 gwei, where `max_fee_gwei` stops them from shrinking further.

**Test.** It was an expected failure, and passes.

**Cost.** The account's balance must cover all that are in flight, at up to 1 ETH each. By its source, a geth whose whole mempool is full trims the accounts that have over 16 pending, as it could before.

**Tried against it.** One and two coordinators at six base fees from 150 to 440 gwei: no release waited over 12 s, and no batch reverted. From a far node there was no time
to send so many ([coordinator-25](coordinator-25.md)). In a second reading, stock geth held 256 transactions of one account, and included them in one block.
