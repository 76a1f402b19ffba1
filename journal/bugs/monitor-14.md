Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAnEarlierResumeDoesNotAnswerATheftInABackdatedBlock$'

# A theft in a backdated block paused only one ledger

**How it showed.** The admin pauses the Vault while Brindle's sequencer is stalled, and resumes it. Three keys then forge a mint, which lands in
the first catch-up block. The monitor paused the Minter, and left the Vault running for good.

**Cause.** The admin may resume the ledgers in either order, so a resume of one answers the other's findings that are older. The finding was dated by its
block's timestamp, which was from before the resume.

**Fix.** A resume answers the other ledger's finding only if that ledger had stopped by then. Two things show that it had not: a head that is still
running and is stamped later, or that the pause began with this monitor's own transaction, for a finding made after the resume. The clock alone would not do,
since a node that lags also shows an old theft late, and must not undo a resume.

**Test.** In one case the Minter's pause is backdated too, and in the other its node loses the pause. Each needs one half of the fix.

**Cost.** One request when such a pause lands. The second ledger is paused one block of the first later than otherwise.

**Tried against it.** The tests of lagging, restarted and wiped monitors around a resume, and a wipe between the two resumes of this case. If somebody
else's pause comes first and is backdated too, this monitor leaves the other ledger to them, as it cannot tell that from a lagging node.
That was [monitor-16](monitor-16.md), whose fix replaced the rule about the monitor's own pause. A second reading found that the fix let a lagging monitor undo a resume ([monitor-18](monitor-18.md)).
