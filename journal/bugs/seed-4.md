Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestALinkEndsOnceAReorgHasTakenItsBlock$'

# A signer that started just before a reorg of a tagged ledger signed nothing for minutes

**Found by** seed 1920023932 of the simulation, in a search of 25,000.

**How it showed.** One of the three honest signers said for 250 s that its Ashgrove node had not yet told the epoch, and releases stood still.

**Cause.** After a repair, a signer that starts links the tag to the head by parent hashes. A reorg took that head, and the signer followed the orphaned branch
all the same. That can be read only by hash, at two round trips a block: 115 blocks, from 1.2 s away.

**Fix.** Once a header by number is of another branch, the link checks that the node still holds its block. If not, the signer starts again from the new head, and keeps the headers that it has.

**Cost.** One more request for each header that a node gives from another branch.
