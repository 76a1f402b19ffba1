Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestOneNodeDoesNotSetTheTipOfABlockThatOnlyItHas$'

# One node of three set the median tip of a block that only it had

**How it showed.** The two sound nodes refuse `eth_feeHistory` for a block beyond their head, so the liar's 1,100 gwei were the only answer, and were returned.
By reading, it need only announce a block first, or invent one that leaves the batches out, and the coordinator replaces them at up to `max_fee_gwei`. That is older than [coordinator-63](coordinator-63.md), which made such a tip last longer.

**Cause.** The median was taken of the nodes that answered, however few.

**Fix.** Where there are three or more nodes, one that refuses has half a second to get the block. It is then asked again, or else for the block before.

**Test.** That case, which fails without the fix.

**Cost.** Up to half a second, if most nodes lag. If they lag by more, the tip is a block old, and a sudden crowd can cost another block.

**Tried against it.** Only the package's tests. By reading, a liar is still believed if it is one of two nodes and alone has the block, or if no other answers within a second of it.

A second reading found that the cost breaks P5 with honest nodes: [coordinator-76](coordinator-76.md) and [coordinator-77](coordinator-77.md). By reading, a coordinator with two nodes does not wait or take the block before.
