Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestAResumeThatWaitsDoesNotNameAPauseThatReplacesTheFirst$'

# `resume --wait` named a pause that a reorg had put in the place of the first

**How it showed.** In a second reading of [monitor-31](monitor-31.md). While the Vault's resume waits, a reorg replaces the Minter's pause with another. The command went on. By reading, that pause can be a
monitor's, for a theft that the audit does not show, and the resume would answer it.

**Cause.** The command compared the pauses' IDs, which are the same.

**Fix.** It also compares the blocks in which they began.

**Test.** It failed without the fix.

**Cost.** The admin has to run the command again if a reorg only moves that pause during the wait.

**Tried against it.** The admin's tests, and a second reading of the code, which found nothing.
