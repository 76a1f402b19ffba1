Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestTheftInTheBlockOfAResumeIsPausedInTime|TestResumeThatAReorgMovesAcceptsNoLaterForgery|TestResumeThatAReorgRemovedHidesNoForgery|TestResumeAcceptsNoLossFromThePause|TestResumeThatAReorgMovesAcceptsNothingThatTheReorgAdded|TestResumeThatAReorgMovesStillHolds)$'

# A theft in the block of a resume was taken for accepted

**How it showed.** Three keys forged a release of 250,000 in the resume's own block. If one request for logs failed, or a reorg
brought the two together, nothing paused. Three more cases turned up: a drain in that block, a forgery that a reorg put before the
resume, and a forgery on a shorter branch that had lost the resume.

**Cause.** The state at the end of the resume's block counted as accepted. A resume in a new block closed every finding below that
block, and a resume that was gone still silenced findings below its height.

**Fix.** A cursor is accepted only if the contract says that it moved before the resume's block, so no log is needed. The baseline
is the slack in that block's parent. A resume is known by the pause that it ends, and when a reorg moves it, it closes nothing
new. It is forgotten once a later block runs without it.

**Test.** Each case must be paused on both ledgers within 30 s. The forgeries in the resume's block failed in their original form
at 7c56a28, and had been fixed since. The four drains and the three reorgs failed before this change.

**Cost.** Two more states are read at each resume. A loss in the resume's block that came before the resume pauses again.

**Tried against it.** Unreadable logs, a wipe, and reorgs that reorder or drop the pause, the resume and the forgery. A monitor
that never saw the first branch cannot tell a moved resume from a deliberate one, and raises `unrepaired`.

A loss in the blocks just before the resume was accepted too, although the admin may have signed the resume earlier. A loss from the
time of the pause now counts as accepted only if it was final. The last test failed before that change.

**Tried against it.** A second reading broke it: a forgery, or a drain that an older gift covers, which first appeared on the new
branch ahead of a pause and its resume was accepted. A moved resume now keeps the cursors and the baseline that it had at first, and
`memory.json` has a field for those cursors. The four cases failed before that change.
A further reading broke it with a resume that returns a block after the reorg ([monitor-9](monitor-9.md)).
