Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestRepairsThatMoveClaimsDoNotUndoAResume$'

# Repairs brought back a shortfall that the admin had accepted

**How it showed.** In a second reading of [monitor-62](monitor-62.md). The bridge runs with an accepted shortfall. It is paused, and two repairs move 900 of slack from the Vault to the Minter.
The total is the same, but the monitor raised `incident` for a shortfall. No money is at risk.

**Cause.** That fix added the Minter's present slack to the Vault's at its last resume. The test passes on the code before it.

**Fix.** The Minter's present slack counts only if it is lower than at its own last resume. The named shortfall is still the limit.

**Test.** It failed without the fix.

**Cost.** None known.

**Tried against it.** The monitor's tests, by its author. A second reading saw the test fail without the fix, and moved slack both ways, with either ledger resumed first, and a node that lags.
It found [monitor-80](monitor-80.md).
