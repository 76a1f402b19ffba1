Status: open
Test: go test ./internal/monitor -count 1 -run '^(TestTrueDepositsMintedEarlyInTheMonitorsAbsenceArePausedWithTheDefaultSettings)$'

# A true delivery that came early in the monitor's absence only raises an alert

**How it showed.** Three keys mint true deposits on their first confirmation while the monitor is down. On its return it raises
`suspicious` and does not pause. 7c56a28 paused for such mints, though not for releases. The deposits are final by then, so no
token is unbacked; had a reorg removed them, it would pause.

**Cause.** Only the destination's timestamps date a past delivery. An honest mint that is sent during a sequencer's stall lands in
the first catch-up block, which has the same number, timestamp and contents as the thief's block. For a release, an allowed reorg
does the same. So any rule that pauses for the one pauses for the other, which is [A6](bug-A6.md).

**Fix.** In part, and no more is possible from the ledgers alone. If the Vault released a burn from the mint's block or a later one, the
mint came before that release, whatever the timestamps say. The monitor now pauses if such a release is in the newest block that every
branch which made the deposit final must have had. That convicts a mint in lanes 1 and 2 that lacked at least as many confirmations as
lane 0 waits for, while burns are being released. For lane 0 that block is the deposit's own, so nothing can convict it, and the same
holds for a smaller head start, for releases, and under a finality tag. An operator who knows that Brindle never backdates blocks sets
`max_backdating`, and the monitor then pauses. A second monitor that was up pauses at once.

**Test.** It mints in lane 0, requires the alert, and is expected to fail on the pause.
`TestLargeDepositsMintedEarlyInTheMonitorsAbsenceArePaused` fails without the new proof.

**Cost.** Up to eight queries for logs for each past delivery that looks early.

**Tried against it.** `TestIncidentInTheMonitorsAbsenceIsFound` shows the pause with `max_backdating`. A second reading found that
lanes 1 and 2 could be convicted. `TestCatchUpAndReorgTogetherPauseNothing` shows that the bound is exact: with the next block taken
for proof, it pauses an honest bridge.
A further reading ran 120 random honest histories of catch-ups, allowed reorgs of both ledgers and lagging nodes. Each raised `suspicious`,
and none paused. Changed confirmations, repairs and tags were only read. One failed query lost the proof ([monitor-10](bug-monitor-10.md)).
