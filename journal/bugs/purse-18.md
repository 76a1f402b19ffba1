Status: open
Test: go test -C lab -tags known ./known -run TestASenderHearsTheEndOfAnOnwardTransferWithAnotherRefundAddress

# A sender never hears the end of an onward transfer that has another refund address

**Found by** an independent tester of 0.4.0.

**How it shows.** Its webhook gets `sent`, `delivered` and `forwarded`, and no `final`.

**Cause.** The second leg's accounts are the Forwarder, the recipient and the refund address.

**The fix to try,** which has not been attempted yet. Add the first leg's sender.
