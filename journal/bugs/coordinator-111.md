Status: fixed
Test: go test ./internal/services/coordinator -run TestAStandbyLeavesItsRivalTheWorkThatJustMissedAShortDelivery

# A standby takes over from a healthy leader that the Slot keeps waiting

**Found by** `TestRealChains`, whose seed 1 took another course once [attest-8](attest-8.md) had changed the requests to the feeds. Two batches reverted. With the old signature pool, 11 of the first 20 seeds with two coordinators failed in the same case.

**Cause.** Work that was signed while the leader's short batch was on its way was due at once for the standby. But that batch spent the leader's ration, so it had to wait five blocks.

**Fix.** After a delivery, a short remainder that became ready within `patience` of that block is due only when the ration allows it.

**The rest.** Seeds 3, 5, 31, 33 and 37 still had a needless takeover on Brindle. The rule applied only if the standby saw the delivery's block as its head, and now applies at any head within the ration.
Seed 31 had one on Ashgrove too. A clock that is behind was corrected in whole seconds, which took up to one from the patience. That is now added back. `TestRealChains` plays these seeds, and all six cases failed before.
