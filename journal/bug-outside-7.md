Status: open
Test: go test ./internal/ethrpc -count 1 -run '^TestGoodNodesThatAreSlowStillContradictALiar$'

# A coordinator never doubts a lying node if its good nodes are slow

**How it showed.** In the outside check's story `deceit`, on a busy machine, with the two good nodes 250 ms away. The near node failed every estimate, and
releases waited for 32 s. Other lies cost up to 54 s. Each coordinator doubted a node once in five lies.

**Cause.** In the fix of [rpc-4](bug-rpc-4.md), a node contradicts an answer only at its third try. The three tries and two pauses of a second share a
limit of 4 s, so a node that takes over two thirds of a second to answer always abstains.

**Why it is open.** No fix has been tried. Each try could have a limit of its own.

**Test.** It is expected to fail. With the good nodes' delay at zero, the liar is doubted.

**Tried against it.** Nothing more.
