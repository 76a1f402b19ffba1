Status: open
Test: go test -C lab -tags known ./known -run TestTheSDKLeavesAReplicaThatCannotSeeTheSecondRoute

# The SDK waits for ever at a replica that cannot see the second route

**Found by** an independent tester of 0.4.0.

**How it shows.** `pay` stays at `forwarding`, though the next replica has the end.

**Cause.** That answer is a 200 without `behind`.

**The fix to try,** which has not been attempted yet. The same as for [purse-12](purse-12.md), and then the SDK moves on.
