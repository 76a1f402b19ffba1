Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestOneLiarOfThreeCannotHaveABurnCalledPaid$'

# One lying node of three had an unpaid burn called released and final

**How it showed.** The manual admitted it. The liar added five blocks to the true branch, or invented the logs and the state of a
true block.

**Cause.** Nodes that had not reached a block counted as votes for it, and the state came from whichever node was asked.

**Fix.** The index follows the newest block that more than half of the nodes have, and takes the status, against which logs are
checked, only if more than half give the same. [api-24](api-24.md) extends that to everything else.

**Test.** The first case failed before the fix, and the second fails when one node is asked for the status.

**Cost.** Each node is asked for the status of each block, and the index is as late as the second of three nodes. While one node is
over 2 s ahead of the rest, the replica is behind, unless that node has been caught out.

**Tried against it.** On a network, one validator of each ledger was frozen for 30 s and then killed. No answer was a 503 or
`behind`.
In three minutes at peak on a crowded machine, 6 of 1,166 answers were one or the other; see [api-32](api-32.md).
A second reading found that the liar could keep a replica behind: [api-26](api-26.md).
