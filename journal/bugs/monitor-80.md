Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestRepairsThatMoveClaimsDoNotUndoAResume$'

# After repairs under an accepted shortfall, the monitor undoes the Minter's resume once

**How it shows.** In a second reading of [monitor-77](monitor-77.md), though it is older than that fix. The bridge runs with an accepted shortfall. It is paused, two repairs move 900 of slack from the Vault
to the Minter, and the Minter is resumed first. The total is the same, but the monitor reports a shortfall and pauses the Minter. A second resume holds, and so does the first if the Vault goes first. No money is at risk.

**Cause.** The accepted total adds the Minter's slack at its new resume to the Vault's at its old one, from before the repair.

A monitor that can first add the two slacks only after that resume also takes the shortfall for a new one. That happens after a wipe, behind a node that lags, and when the epochs differ.

**Why the first contracts allowed no fix.** A fix was built, and undone. It remembered the last accepted total, and dated a shortfall at the first look after repairs by the pause. That cured all 20 stories that showed this bug,
but each part left the Minter running after a real loss ([monitor-82](monitor-82.md)). This bug costs only a second resume.
By reading, going by the Vault's present slack, or by what its old resume names, would also accept a loss of up to 1% of that shortfall, at a time when nothing else checks the Vault's backing.

**Fix.** [No shortfall is accepted](../judging-the-present.md), so there is no total to carry from one resume to the next. The test refills the loss, makes the same two repairs, and resumes in either order,
with a monitor that runs, is wiped or lags. `TestALossAfterRepairsPausesTheResumedMinter` shows that the loss of one base unit afterwards still pauses the Minter.
