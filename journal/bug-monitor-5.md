Status: open
Test: go test ./internal/monitor -count 1 -run '^(TestTrueDepositsMintedEarlyInTheMonitorsAbsenceArePausedWithTheDefaultSettings)$'

# A true delivery that came early in the monitor's absence only raises an alert

**How it showed.** Three keys mint true deposits on their first confirmation while the monitor is down. On its return it raises
`suspicious` and does not pause. 7c56a28 paused for such mints, though not for releases. The deposits are final by then, so no
token is unbacked; had a reorg removed them, it would pause.

**Cause.** Only the destination's timestamps date a past delivery. An honest mint that is sent during a sequencer's stall lands in
the first catch-up block, which has the same number, timestamp and contents as the thief's block. For a release, an allowed reorg
does the same. So any rule that pauses for the one pauses for the other, which is [A6](bug-A6.md).

**Fix.** None is possible from the ledgers alone. Ordering the two ledgers by later releases needs no clock, but a reorg can move
a release back by all of lane 0's wait. An operator who knows that Brindle never backdates blocks sets `max_backdating`, and the
monitor then pauses. A second monitor that was up pauses at once.

**Test.** It requires the alert, and is expected to fail on the pause.

**Cost.** None.

**Tried against it.** `TestIncidentInTheMonitorsAbsenceIsFound` shows the pause with `max_backdating`.
