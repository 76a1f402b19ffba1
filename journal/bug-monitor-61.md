Status: open
Test: go test ./internal/monitor -count 1 -run '^TestALossThatIsReadAgainDoesNotUndoAResume$'

# After a reorg of the named pause, a resume is undone once the loss is final

**How it shows.** The Vault has a loss and is paused, the admin resumes the Minter, and a reorg moves the Vault's pause. The monitor has seen all of it, and the resume holds for a minute, which is as long as
`TestAReorgThatOnlyMovesTheNamedPauseDoesNotUndoAResume` looks. Seven minutes later the Minter is paused again. No money is at risk, and the admin has to resume once more.

**Cause.** By reading: once the loss is final, the token's logs show it again. A finding that is raised again forgets the pauses that were seen after it ([monitor-16](bug-monitor-16.md)), and the named one is among them.

**Why it is open.** No fix was built. Keeping those pauses for a loss in the same block would, by reading, let a resume hold that was prepared on a branch without the loss, if the ledger then goes back
to the first branch. That is worse.
