Status: withdrawn
Test: go test ./internal/engine/sending -count 1 -run '^TestARemovedRepairIsNotNamedBehindALoadBalancer$'

# Behind a load balancer, a status named a repair that a reorg had removed

**How it showed.** It was noted by reading in [rpc-36](rpc-36.md). A reorg puts another repair at the same height, and the logs come from a node on the old branch. A voided transfer was then told by the removed one.

**Cause.** The block of a repair was not linked to the view.

**Fix.** The client links each repair that has written an entry's word of void marks, and each since a debt was parked. It does not link one that only guides the search for a delivery, which is itself linked.

**Test.** That case through an HTTP proxy. It failed without the fix. The link for a debt has no test of its own.

**Cost.** As in rpc-36, for each such repair.

**Tried against it.** The client's tests of repairs and struck debts. By reading, the audit still takes a repair's log, and the times of blocks over 256 back, unlinked. No wrong verdict was sought by running.
A second reading saw the test fail without the fix, and ran no new case.

**Withdrawn.** The fix above is gone. A balancer can send any one request to a node that lags or is on another branch, and no bounded number of other requests shows where that one went ([rpc-45](rpc-45.md), [rpc-53](rpc-53.md)).
Such a URL now counts as one faulty node: of three it changes no answer, which the test checks, and alone it is believed like any other node.
