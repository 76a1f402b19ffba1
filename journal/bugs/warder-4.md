Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestNothingIsPaidAgainWhileTheNodesCannotShowWhetherARepairIsDue

# `settle … unpaid` took a failed reading for "no repair is due"

**Found by** an independent reading of `trestle gateway settle`. It must refuse `unpaid` while a repair is due, since the repair may let the payment stand. It asked the ledgers, and ignored every error but that answer.
With a node that lacked some logs, or one request that failed, the list said that no repair had let a like transfer stand, and the payment could be made again.

**Fix.** The list says that it cannot tell, and `unpaid` is refused until the nodes answer.

**Test.** It fails without the fix.
