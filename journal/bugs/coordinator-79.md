Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^(TestACoordinatorDoesNotOutbidItsOwnTipOfTheBlockBefore|TestADistantCoordinatorKeepsUpWithCrowdsThatMostNodesShowLate)$'

# If most of its Ashgrove nodes lag by a second, a coordinator overpays in full blocks, and a distant one can be late

**Found by** the coordinator's model of a market, after the fix of [coordinator-73](coordinator-73.md).

**How it showed.** With a lag of 1.5 s, releases tipped up to 67 gwei behind a steady 20. From 500 ms away, behind crowds that came and went, they waited up to 58 s.

**Cause.** A node that lacked a block answered for the one before, and the coordinator took that tip for the head's. If it was its own, it took itself for a crowd. Later readings made it replace its batches again.

**Fix.** `ethrpc.Quorum.Tips` says whether most nodes confirm a block's tips. The coordinator adopts a full head only then, or when the next block is near (`sighting.go`), so it judges each block once.
The four rereadings, the double reading and the sender's own reading are gone. Ignoring a median equal to the coordinator's last tip had been tried, and made more histories late.

**Test.** Both were expected failures. Their three nodes now go through the real `ethrpc.Quorum`. It was not played on real processes.

**Cost.** While the nodes do not confirm a full block, its state is read twice a second, and bumps and takeovers come up to 9 s later, still before the next block.
