Status: open
Test: go test ./internal/monitor -count 1 -run '^TestRepairsThatMoveSlackDoNotUndoAForcedResumeOfTheMinter$'

# After repairs under an accepted shortfall, the monitor undoes the Minter's resume once

**How it shows.** In a second reading of [monitor-77](bug-monitor-77.md), though it is older than that fix. The bridge runs with an accepted shortfall. It is paused, two repairs move 900 of slack from the Vault
to the Minter, and the Minter is resumed first. The total is the same, but the monitor reports a shortfall and pauses the Minter. A second resume holds, and so does the first if the Vault goes first. No money is at risk.

**Cause.** The accepted total adds the Minter's slack at its new resume to the Vault's at its old one, from before the repair.

**Why it is open.** No fix was built. By reading, going by the Vault's present slack, or by what its old resume names, would also accept a loss of up to 1% of that shortfall, at a time when nothing else checks the Vault's backing.
