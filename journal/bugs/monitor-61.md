Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAReorgThatMovesThePauseAndTheCureDoesNotUndoAResume$'

# After a reorg of the named pause, a resume is undone once the loss is final

**How it shows.** The Vault has a loss and is paused, the admin resumes the Minter, and a reorg moves the Vault's pause. The monitor has seen all of it, and the resume holds for a minute, which is as long as
`TestAReorgThatMovesThePauseAndTheCureDoesNotUndoAResume` looks. Seven minutes later the Minter is paused again. No money is at risk, and the admin has to resume once more.

**Cause.** By reading: once the loss is final, the token's logs show it again. A finding that is raised again forgets the pauses that were seen after it ([monitor-16](monitor-16.md)), and the named one is among them.

**Fix.** A resume that names the shortfall answers the loss wherever the pause is ([monitor-35](monitor-35.md)). For a loss that the surplus covers, the finding keeps the one pause that the monitor saw
descend from the loss's block, when that same block is read again. A pause on another branch is still forgotten.

**Test.** It was an expected failure. `TestAReorgThatMovesThePauseAndTheCureDoesNotUndoAResume` fails without the second half. `TestAPauseOnABranchWithoutACoveredLossDoesNotAnswerItOnceItIsFinal` guards the other side.

**Cost.** A saved finding has a new field, `led_to`.

**Tried against it.** See [monitor-34](monitor-34.md). By reading, a covered loss still undoes the resume if the monitor restarted between the loss and the pause ([monitor-63](monitor-63.md)).
