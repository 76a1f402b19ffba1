Status: fixed
Test: go test ./internal/monitor -count 1 -run '^TestRepairsThatMoveSlackDoNotUndoAForcedResumeOfTheMinter$'

# After repairs under an accepted shortfall, the monitor undid the Minter's resume once

**How it shows.** In a second reading of [monitor-77](bug-monitor-77.md), though it is older than that fix. The bridge runs with an accepted shortfall. It is paused, two repairs move 900 of slack from the Vault
to the Minter, and the Minter is resumed first. The total is the same, but the monitor reports a shortfall and pauses the Minter. A second resume holds, and so does the first if the Vault goes first. No money is at risk.

**Cause.** The accepted total adds the Minter's slack at its new resume to the Vault's at its old one, from before the repair.

A monitor that could first add the two slacks only after that resume also took the shortfall for a new one. That happened after a wipe, behind a node that lags, and when the epochs differed.

**Fix.** The monitor remembers the last total that it accepted. Between the Minter's resume and the Vault's it accepts that total again, if the resume names the repaired Vault and no smaller shortfall.
A shortfall at its first look at a repaired Vault is reported, but dated by the pause, as at a start. So it undoes only a resume that names less.

**Test.** It was an expected failure, and has two more cases. `TestAShortfallThatIsFirstSeenAfterRepairsUndoesOnlyAResumeThatNamesLess` covers the first look. Both failed without the fix.
`TestAMinterThatWasResumedAfterRepairsIsPausedForTheLeastLoss` shows that a loss of a millionth, in a reorg, still pauses.

**Cost.** The saved memory has a new field, `tolerated`. The first look can raise `incident` for a shortfall that the admin has accepted.

**Tried against it.** By its author, on the old code and the new: 128 stories, of four pairs of repairs, with downtime, wipes, lag or uneven epochs, and a loss of one dollar at three moments or none.
Of the 32 without a loss, 20 undid the resume before, and none does now. Every loss after the resume paused the Minter, as soon as where the bug had not shown: at once, at the node's lag, or, in the monitor's absence,
once final. A loss before the resume was included did not, also as there, since a forced resume accepts up to 1% more ([monitor-34](bug-monitor-34.md)).
With this and the narrowings of [monitor-63](bug-monitor-63.md) and [monitor-75](bug-monitor-75.md), 2,999 of 3,000 seeds from 92,000,000 passed. The other fails without them too (see [coordinator-31](bug-coordinator-31.md)).
