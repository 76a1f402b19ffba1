Status: withdrawn
Test: go test ./internal/services/api -count 1 -run '^(TestAHaltAndACutAreReportedByTheSameTwoFacts|TestHealth)$' && go test ./ops -count 1

# A stall is `degraded` if the destination makes no blocks and most signers cannot be heard

**How it showed.** The destination is halted or idle, and three of five signers are down, or lack its last block. A final transfer waits for over 60 s, and the health is `degraded` with the
reason `stale`, where the manual promises `stalled`. It is never `ok`.

The reverse is wrong too. A replica says `stalled` if it is cut off with its nodes and three signers, all at one block, while a coordinator that already has the signatures
delivers. Each signer that lies can stand in for one of the three.

**No fix is possible.** Q12 asks for `stalled` in one world of each pair, and forbids it in the other. In each pair the replica's nodes have no new block, and it gets the same bytes at the same times.

| The replica hears | A halt, in which the transfer waits | A cut, beyond which it is delivered | It said |
| --- | --- | --- | --- |
| two signers at its block | three are down | three are on the other side | `degraded`, `stale` |
| one at its block, and two before it | two are down, and two lag | those three are cut off, or lag | `degraded`, `stale` |
| three at its block | two are down | those three are cut off with it | `stalled` |
| three at its block, and two past it | two lie | those three are cut off with it | `stalled` |
| five at its block | nothing else is wrong | all five are cut off with it | `stalled` |

In the cuts, a coordinator on the other side has the signatures, or gets them. Seeing no delivery proves nothing, since the replica sees none in either world.
Only a block of the destination that is stamped after the 60 s is proof, and a halt has none. The last row shows that no number of signers will do.

**What is claimed now.** The promise that one replica says `stalled` in every halt and in no cut is withdrawn, by the proof above. A replica reports two facts that hold in both
worlds: the age of each newest block, and the age of the oldest final transfer that is undelivered as of those blocks. It says `stalled` only if the destination's blocks show a
wait of over 60 s, so never falsely. The alert rules see all replicas, and page on either fact: `BridgeStalled` if no replica has seen the delivery, and `LedgerSilent` if none has a
recent block. So every halt pages, whichever signers are down, and one replica that is cut off does not.

**Test.** Each row of the table gives the same facts and `degraded`, `stale`. The rules' tests have a halt, and one replica cut off.
