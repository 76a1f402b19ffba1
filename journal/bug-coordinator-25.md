Status: open
Test: go test -C lab ./sim -count 1 -run '^TestPeakKeepsP5AtAVeryHighBaseFeeFromAFarNode$'

# At a very high base fee, a coordinator far from a capped node cannot send peak's batches in time

**How it shows.** At 250 gwei under geth's fee cap, peak takes 144 batches a block ([coordinator-21](bug-coordinator-21.md)). A coordinator 200 ms from its node can send 60, and releases fall behind.

**Cause.** Each transaction waits for the node's answer to the one before, because a refusal changes the fees and the size of the next.

**Why it is open.** No fix was built. It needs a sender that has several transactions under way at once, and takes back those behind one that is refused.

**Until then.** Use a near node, or raise its `--rpc.txfeecap`. No release is lost.
