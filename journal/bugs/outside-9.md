Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestOneBadNodeOfThreeChangesNoLookUp|TestAHashIsNotDeniedWhileTheNodesHang)$'

# One hung node of three could turn a lookup into a 503

**How it showed.** In the outside check's story `rivals`, 35 s after the replica's nearest node had begun to hang. A transaction was looked up 0.2 s before its block, and after 8 s
the answer was a 503, "no more than half of its nodes of Ashgrove give the same answer". Two good nodes were up throughout (N8).

**Cause.** It is [outside-6](outside-6.md) with a node that hangs, where that one was down. One good node has the receipt and the other not yet, so the vote in `askNodes` waits for the third
until the request's deadline. `pastRaces` then has no time left to look again.

**Fix.** A vote on a receipt that is undecided after 2 s is held again, with twice the time. That includes the receipts of reorged transactions.

**Test.** It was an expected failure, with the same answer after the same 8 s.

**Cost.** Such a lookup takes 2 s. Nodes that need over 2 s for a receipt are asked twice, and those that need over 4 s no longer answer within a lookup's 8 s.

**Tried against it.** A second reading ran the test under the race detector, and read that an undecided vote is never taken for "not found". The story was not played again.
A third ran 200 lookups in which a node of each ledger hangs from any of its first four requests on, and a second is up to 0.3 s away and gets the receipt up to 3 s late. All were answered, most in 2 or 3 s and the slowest in 7.

**Since then.** A look-up that the nodes cannot settle in a second gets the 404, which is true of its blocks.
