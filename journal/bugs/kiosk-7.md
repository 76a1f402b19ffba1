Status: open
Test: go test -C lab -tags known ./known -run TestOneOrderSucceedsForOnePartnerPastTheRetention

# Past the retention, one order succeeds for two partners

**Found by** an independent tester of 0.4.0.

**How it shows.** Both have `fee_paid` 2 and the same transfer, with no reason. Money moved once. It takes a `retention` that is shorter than the order's life.

**Cause.** `adopt` looks for a rival among the stored payments only.

**The fix to try,** which has not been attempted yet. Keep a payment until its order has expired.
