Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestACommandThatIsRunAgainLeavesNoCopyToUndoALaterOne$'

# A command that is run again after losing its nonce can leave a copy that undoes a later command

**How it shows.** Another command takes the nonce of `refuse` and the next. `refuse` exits with "cannot tell", and is run again with the third. A reorg drops all three, and gives the first nonce to the first run.
The second run's transaction stays in the mempool behind a free nonce. A later `allow` takes that one and exits 0, and the copy then undoes it.

**Cause.** A transaction that has been signed can only be displaced by another with its nonce.

**Fix, in part.** One run no longer signs a second copy ([admin-sending](../admin-sending.md)), which `TestACallThatGetsItsNonceBackLeavesNoCopyToUndoALaterCommand` shows.

**Fix.** The copy names the history before `refuse`, so the executor refuses it after `allow`.

**Test.** The same steps, but the first run is interrupted, since it no longer gives up at a lost nonce.

**What did not work.** Replacing the copy with an empty transaction cancelled a pause that had that nonce ([clients-93](clients-93.md)).
