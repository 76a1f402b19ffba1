Status: open
Test: go test ./internal/api -count 1 -run '^(TestAHaltIsAStallThoughMostSignersAreDown|TestAHaltIsAStallThoughTwoSignersAreDownAndTwoLag|TestACutWithThreeSignersIsNoStall)$'

# A stall is `degraded` if the destination makes no blocks and most signers cannot be heard

**How it shows.** The destination is halted or idle, and three of five signers are down, or lack its last block. A final transfer waits for over 60 s, and the health is `degraded` with the
reason `stale`, where the manual promises `stalled`. It is never `ok`.

The reverse is wrong too. A replica says `stalled` if it is cut off with its nodes and three signers, all at one block, while a coordinator that already has the signatures
delivers. Each signer that lies can stand in for one of the three.

**No fix is possible.** Q12 asks for `stalled` in one world of each pair, and forbids it in the other. In each pair the replica's nodes have no new block, and it gets the same bytes at the same times.

| The replica hears | A halt, in which the transfer waits | A cut, beyond which it is delivered | It says |
| --- | --- | --- | --- |
| two signers at its block | three are down | three are on the other side | `degraded`, `stale` |
| one at its block, and two before it | two are down, and two lag | those three are cut off, or lag | `degraded`, `stale` |
| three at its block | two are down | those three are cut off with it | `stalled` |
| three at its block, and two past it | two lie | those three are cut off with it | `stalled` |
| five at its block | nothing else is wrong | all five are cut off with it | `stalled` |

In the cuts, a coordinator on the other side has the signatures, or gets them. Seeing no delivery proves nothing, since the replica sees none in either world.
Only a block of the destination that is stamped after the 60 s is proof, and a halt has none. The last row shows that no number of signers will do.

**What is left is a choice, and not a fix.** The first two rows are "cannot tell", which is true of both worlds and is never `ok`. The last three could be too, if `measure` counted a wait only up to the destination's newest block.
No halt would then ever be `stalled`, with every node and signer up and honest, and `BridgeStalled` would not fire for one. That breaks Q12 in every halt, to mend a cut in which three
signers lie or are cut off, so that new transfers are stalled anyway. It was judged worse than the bug, and was not built. A veto for signers that are ahead would mend only the fourth row's cut, and let one liar hide every halt.

**Test.** That stall, with signers that are down and with two that lag, and that cut, as expected failures. `TestHealth` and `TestOnlySignersAtTheNodesBlockBearOutAStall` give the replica the same replies as each, and require the other answer.

**Tried against it.** Believing a single signer, which was api-37. Signers that had only restarted are now heard ([api-36](api-36.md)).
A further reading removed the false `stalled` wherever fewer than three signers name the nodes' block ([api-45](api-45.md)), and on a ledger that idles ([api-40](api-40.md)).
It also considered a transfer that three feeds show to be unsigned, which nobody can have delivered. By reading, two of them may have signed in secret. Nor does it prove a halt of Ashgrove, during which burns are still signed, or one
with no new transfers. It was not built.
A last reading checked the table against `measure` and `disputes`. It found no reply that differs within a pair, and so no case in which "cannot tell" would not break Q12 in the halt.
