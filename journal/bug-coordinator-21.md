Status: open
Test: go test -C lab ./sim -count 1 -run '^TestPeakKeepsP5AtAVeryHighBaseFeeUnderGethsCap$'

# Under geth's fee cap, releases fall behind peak at a base fee of 200 gwei

**How it shows.** In the simulation, one coordinator keeps P5 at peak with a base fee of 150 gwei. After 96 s at 200 gwei, the p99 is 45 s, and at 250 to 400 gwei it is 60 s or more.

**Cause.** The fix of [D2](bug-D2.md) shrinks the batches to fit the node's cap of 1 ETH, and at most 64 are in flight, which is what geth queues for an account. Those no longer hold a block's traffic.

**Why it is open.** It was found late, and no fix was tried. More batches in flight could be dropped by the node.

**Until then.** Raise the node's `--rpc.txfeecap`. No release is lost.
