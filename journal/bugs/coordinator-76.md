Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestACrowdIsOutbidAlthoughMostNodesGetItsBlockLate$'

# If two honest nodes of three got a block a second late, a sudden crowd cost two blocks

**How it showed.** It breaks T1 and T9. The fix of [coordinator-73](coordinator-73.md) caused it. In a model, others begin to fill the blocks at 20 gwei, and the median tip is that of the block before.
Releases waited 35 or 36 s, against 23 or 24 with the true one. By reading, `ethrpc.Checked` gives that old tip if two nodes of three lag by over a second, or if one does and another is down. It was not played on real processes.

**Cause.** The coordinator read the tip only as the block came, and so bumped its batches to less than the crowd paid.

**Fix.** After a full block that left batches out, it reads the tip again in the background, four times and 2 s apart. If that has risen, and the first batch offers no more, it bumps them again.

**Test.** Lags of 1.5 and 7 s. The test fails without the fix. A stand-in gives the old tip, so it does not run `ethrpc.Checked`.

**Cost.** Four more requests to each node after such a block. By reading, a liar is believed if no other node answers within a second of it, and now has four more chances of that. For longer lags see [coordinator-77](coordinator-77.md).

**Tried against it.** A second reading saw the test fail without the fix. It ran steady crowds of 1.5 to 100 gwei, with one coordinator and two, 0 or 500 ms from their nodes, in blocks that hold 1.25 to 4 times the traffic.
With a lag of 1.5 or 7 s, 52 cases of 60 were late before and 8 after, all in blocks with little to spare. With no lag, no wait changed.
It found that takeovers and the floor were left out ([coordinator-78](coordinator-78.md)), and that a few waits grew from 500 ms away ([coordinator-79](coordinator-79.md)).
