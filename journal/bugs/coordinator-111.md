Status: fixed
Test: go test ./internal/services/coordinator -run TestAStandbyLeavesItsRivalTheWorkThatJustMissedAShortDelivery

# A standby takes over from a healthy leader that the Slot keeps waiting

**Found by** `TestRealChains`, whose seed 1 took another course once [attest-8](attest-8.md) had changed the requests to the feeds. Two batches reverted. With the old signature pool, 11 of the first 20 seeds with two coordinators failed in the same case.

**Cause.** Work that was signed while the leader's short batch was on its way was due at once for the standby. But that batch spent the leader's ration, so it had to wait five blocks.

**Fix.** After a delivery, a short remainder that became ready within `patience` of that block is due only when the ration allows it.

**Left.** Five of those 20 seeds (3, 5, 31, 33, 37, with `-habit-seeds 40`) still have a needless takeover, which costs gas and no time. In seed 3, the leader's batch lands a block late while the base fee rises. The others are not traced.
