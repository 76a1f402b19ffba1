Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestGoodNodesThatAreSlowStillContradictALiar$'

# A coordinator never doubted a lying node if its good nodes were slow

**How it showed.** In the outside check's story `deceit`, on a busy machine, with the two good nodes 250 ms away. The near node failed every estimate, and
releases waited for 32 s. Other lies cost up to 54 s. Each coordinator doubted a node once in five lies.

**Cause.** In the fix of [rpc-4](rpc-4.md), a node contradicted an answer only at its third try. The three tries and two pauses of a second shared a
limit of 4 s, so a node that took over two thirds of a second to answer always abstained.

**Fix.** Each try has 5 s of its own. The last is the first that starts 2 s or more after the first, so a slow node is asked twice.

**Test.** It was an expected failure, and passes.

**Cost.** None.

**Tried against it.** The other tests of the check. `deceit` was played again on a busy machine, and no transfer waited over 10.2 s during any of its five lies.
A second reading read the fix and ran the tests of the check, and found nothing.
