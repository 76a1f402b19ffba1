Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAReorgThatMovesThePauseAndTheCureDoesNotUndoAResume$'

# A reorg of the named pause can make the monitor undo a resume

**How it shows.** The Vault has an open finding and is paused, and the admin resumes the Minter. A reorg moves the Vault's pause into another block. The monitor pauses the Minter again if it was
down while the named block stood, or if its lagging node shows the orphaned pause before the named one. No money is at risk, and the admin has to resume once more.

**Cause.** The fix of [monitor-16](monitor-16.md), which compares the hash of the pause's block.

**Fix.** A resume now names the damage that the admin accepts ([monitor-34](monitor-34.md)). It answers a loss if it names a shortfall that is no less than the present one, and, if forced, a forgery that is in
the cursors which it names. It does not matter then which block has the pause, or how that is stamped. A theft that a reorg puts ahead of the pause changes the one or the other.

**Test.** It was an expected failure. `TestAReorgThatMovesThePauseAndTheCureDoesNotUndoAResume` adds a forgery, and `TestAResumeDoesNotAnswerAForgeryThatAReorgHasRemoved` guards the other side.

**Cost.** That of monitor-34. A finding that leaves no such damage still goes by the pause's block ([monitor-63](monitor-63.md)).

**Tried against it.** See monitor-34.
