Status: fixed
Test: scripts/mutate --bugs 'minting goes on|leaves the wind-down'

# The invariant tests caught two planted bugs of a wind-down only by luck

**Found by** CI, in which both survived.

**Cause.** Few random runs move the bridge, or forge a deposit, during a wind-down.

**Fix.** Every wind-down's run now ends with both. Nothing was loosened.
