Status: fixed
Test: scripts/mutate --bugs 'minting goes on|leaves the wind-down'

# The invariant tests caught two planted bugs of a wind-down only by luck

**Found by** CI, in which both survived.

**Cause.** Few random runs move the bridge, or forge a deposit, during a wind-down.

**Fix.** Every wind-down's run now ends twice, from one snapshot: as it did before, and after a move and forgeries.

**A second reader found that the first version was not only stricter.** It kept every assertion, but played only the second ending, whose forgeries force a new ratio just before everyone leaves.
Of 32 runs, 6 had left at the ratio that the run already had, and then none did. The snapshot brings that case back, and it passes.
