Status: open
Test: go test ./internal/admin -count 1 -run '^TestACommandThatIsRunAgainLeavesNoCopyToUndoALaterOne$'

# A command that is run again after losing its nonce can leave a copy that undoes a later command

**How it shows.** Another command takes the nonce of `refuse` and the next. `refuse` exits with "cannot tell", and is run again with the third. A reorg drops all three, and gives the first nonce to the first run.
The second run's transaction stays in the mempool behind a free nonce. A later `allow` takes that one and exits 0, and the copy then undoes it.

**Cause.** A transaction that has been signed can only be displaced by another with its nonce.

**Fix, in part.** One run no longer signs a second copy ([admin-sending](../admin-sending.md)), which `TestACallThatGetsItsNonceBackLeavesNoCopyToUndoALaterCommand` shows.

**Why it is open.** Any command that has exited before its call was final can have it put behind a gap. Replacing such a copy with an empty transaction was tried, and cancelled a pause that had that nonce ([clients-93](clients-93.md)).
A replacement names a nonce and not a transaction, and no node's mempool shows what the others hold. Only contracts in which a call names the calls before it close it.

**Until then.** Run one command at a time with each key. After "cannot tell", let the block that it names become final before running it again.

**Test.** It is expected to fail.
