Status: open
Test: go test ./internal/api -count 1 -run '^(TestAHaltIsAStallThoughMostSignersAreDown|TestAHaltIsAStallThoughTwoSignersAreDownAndTwoLag|TestACutWithThreeSignersIsNoStall)$'

# A stall is `degraded` if the destination makes no blocks and most signers cannot be heard

**How it shows.** The destination is halted or idle, and three of five signers are down, or lack its last block. A final transfer waits for over 60 s, and the health is `degraded` with the
reason `stale`, where the manual promises `stalled`. It is never `ok`.

The reverse is wrong too. A replica says `stalled` if it is cut off with its nodes and three signers, all at one block, while a coordinator that already has the signatures
delivers. Each signer that lies can stand in for one of the three.

**Why it is open.** No fix is possible in the replica. Put it on the small side of a partition with its nodes and two signers, while the other three deliver the transfer.
Every node and feed then gives the same replies as in the stall. Seeing no delivery proves nothing, since it sees none in either case. `stalled` is false of the partition
([outside-3](bug-outside-3.md), [api-37](bug-api-37.md)), so the only answer that is true of both is "cannot tell". The same holds if its own nodes of the destination are down.

A cut with three signers gives the same replies as a halt with two down, which is within what P5 allows. Asking for all five would lose that stall, and still be wrong in a cut with all five.
Only a block of the destination that is stamped after the 60 s is proof. A halt has none, so to wait for one would never report a halt, and `BridgeStalled` would not fire.

**Test.** That stall, with signers that are down and with two that lag, and that cut, as expected failures. `TestHealth` and `TestOnlySignersAtTheNodesBlockBearOutAStall` give the replica the same replies as each, and require the other answer.

**Tried against it.** Believing a single signer, which was api-37. Signers that had only restarted are now heard ([api-36](bug-api-36.md)).
A further reading removed the false `stalled` wherever fewer than three signers name the nodes' block ([api-45](bug-api-45.md)), and on a ledger that idles ([api-40](bug-api-40.md)).
It also considered a transfer that three feeds show to be unsigned, which nobody can have delivered. By reading, that proves no halt of Ashgrove, during which burns are still signed, nor one
with no new transfers. It was not built.
