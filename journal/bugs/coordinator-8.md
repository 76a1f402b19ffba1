Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestRealChains$/a_base_fee'

# Under a rising base fee, a standby kept colliding with a working coordinator

**How it showed.** Up to 32 batches reverted in 242 s, and the test's bound on reverts had been limited to a lone coordinator.

**Cause.** After the node's cap refused a batch, the leader waited before it sent a smaller one, and missed a block. The standby expected batches that no node would take, even while
the base fee was above `max_fee_gwei`.

**Fix.** The smaller batch goes at once. A standby plans within the limits that it has learned, and expects nothing while it could not pay the base fee. If its node forces its first batch
down to the size of the rival's, it goes back to watching. Where blocks are at most 3 s apart, a rival that has just won a race gets 3 s more patience.

**Test.** The bound of no revert holds beside a standby again. It failed in three of these cases before the fix. Where the leader really misses blocks, as in a repricing, a standby must step in,
and four more reverts are allowed.

**Cost.** A slow rival can hold up mints for 3 s longer.

**Tried against it.** A second reading ran the test and read the fix. Beside a backlog of large deposits at the Minter, a standby still collides with a working leader now and then, which costs only gas.
