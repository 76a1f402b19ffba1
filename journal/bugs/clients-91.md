Status: open
Test: go test ./internal/admin -count 1 -run '^TestACallThatGetsItsNonceBackLeavesNoCopyToUndoALaterCommand$'

# A call that gets its first nonce back leaves a copy that can undo a later command

**How it shows.** In a second reading of [clients-87](clients-87.md). Another command takes the nonce of `refuse` and the next, and `refuse` is sent with the third. A reorg drops all three, and gives the first nonce to `refuse`.
The command says "done" and exits 0. Its second copy stays in the mempool behind a free nonce. A later `allow` takes that one and exits 0, and the copy then undoes it.

**Cause.** A transaction that has been signed can only be displaced by another with its nonce.

**Why it is open.** A fix replaced the copy with an empty transaction, and passed this test. It also cancelled a pause that had that nonce ([clients-93](clients-93.md)), which is worse, so it was undone.
A replacement names a nonce and not a transaction, and no node's mempool shows what the others hold. Filling the free nonce would cancel whatever has that one.

**Until then.** The command names the copy, and says that it may be carried out. Run one command at a time with each key.

**Test.** It is expected to fail.
