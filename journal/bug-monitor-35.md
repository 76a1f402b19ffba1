Status: open
Test: go test ./internal/monitor -count 1 -run '^TestAReorgThatMovesTheNamedPauseUnseenDoesNotUndoAResume$'

# A reorg of the named pause can make the monitor undo a resume

**How it shows.** The Vault has an open finding and is paused, and the admin resumes the Minter. A reorg moves the Vault's pause into another block. The monitor pauses the Minter again if it was
down while the named block stood, or if its lagging node shows the orphaned pause before the named one. No money is at risk, and the admin has to resume once more.

**Cause.** The fix of [monitor-16](bug-monitor-16.md), which compares the hash of the pause's block.

**Why it is open.** No fix was built. The monitor sees a finding, and then a pause in a block that the resume does not name. It sees the same when a reorg has put a theft ahead of the pause, where it must pause
(`TestAReorgThatPutsATheftAheadOfTheNamedPausePausesTheVault`). Leaving that ledger running is worse, so the fix of monitor-16 stays.

`trestle admin resume` could wait until the named pause is final. By reading, that cures only the first case, since in the second the admin names the block that stays. It would also hold up
every resume after a short or mistaken pause, which `TestResumeWaitsUntilTheBackingIsFinal` forbids.
