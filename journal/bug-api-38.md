Status: open
Test: go test ./internal/api -count 1 -run '^(TestAHaltIsAStallThoughMostSignersAreDown|TestACutWithOneSignerIsNoStallThoughTwoOthersLag)$'

# A stall is `degraded` if the destination makes no blocks and most signers cannot be heard

**How it shows.** The destination is halted or idle, and three of five signers are down. A final transfer waits for over 60 s, and the health is `degraded` with the
reason `stale`, where the manual promises `stalled`. It is never `ok`.

**Why it is open.** No fix is possible in the replica. Put it on the small side of a partition with its nodes and two signers, while the other three deliver the transfer.
Every node and feed then gives the same replies as in the stall. Seeing no delivery proves nothing, since it sees none in either case. `stalled` is false of the partition
([outside-3](bug-outside-3.md), [api-37](bug-api-37.md)), so the only answer that is true of both is "cannot tell". The same holds if its own nodes of the destination are down.

The reverse is wrong too. A replica that is cut off with one signer says `stalled` if it also hears two that lag or lie, since a halt whose last block two signers
missed gives the same replies.

**Test.** That stall and that cut, as expected failures. `TestHealth` gives the replica the same replies as each, and requires the other answer.

**Tried against it.** Believing a single signer, which was api-37. Signers that had only restarted are now heard ([api-36](bug-api-36.md)).
