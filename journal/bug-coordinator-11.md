Status: open
Test: go test -C lab ./sim -count 1 -run '^TestAFullCheckpointIsMintedAtAHighBaseFeeUnderGethsCap$'

# Under geth's fee cap, a full checkpoint of deposits waits for a base fee under 59 gwei

**How it shows.** 490 mints need a limit of 16,700,000 gas. At a base fee of 70 gwei that is over 1 ETH, so a default geth refuses the transaction, and the lane waits. Deposits that expire
meanwhile are refunded afterwards. A chain whose blocks cannot hold a checkpoint after a repricing stops it in the same way.

**Cause.** The Minter takes only whole checkpoints.

**Why it is open.** No coordinator can fix it: an exact gas limit would only move the threshold to about 66 gwei. Letting the Minter take parts would let whoever wins every block hold it below
peak ([learning-gas](learning-gas.md)). Allowing parts only at a high base fee needs a change to the contract, and was not built.

**Until then.** The coordinator's error and `trestle doctor` both say to raise `--rpc.txfeecap`. The admin can also lower the checkpoint size.

**Tried against it.** A second reading ran the test, read the planner, and found no fix short of a change to the Minter.
