Status: fixed
Test: go test ./internal/admin -count 1 -run '^TestACallThatGetsItsNonceBackLeavesNoCopyToUndoALaterCommand$'

# A call that got its first nonce back left a copy that undid a later command

**How it showed.** In a second reading of [clients-87](bug-clients-87.md). Another command took the nonce of `refuse` and the next, and `refuse` was sent with the third. A reorg dropped all three, and gave the first nonce to `refuse`.
The command said "done" and exited 0. Its second copy stayed in the mempool behind a free nonce. A later `allow` took that one and exited 0, and the copy then undid it.

**Cause.** Once any of a call's transactions had a receipt, the others were forgotten.

**Fix.** If the last one is behind a free nonce, the command replaces it with an empty transaction, or says that it could not. A copy with the very next nonce is left, since a pause may have replaced it, and no later command of the key can come before it.

**Test.** That case, which failed without the fix.

**Cost.** One empty transaction, after such a reorg.

**Tried against it.** The admin's tests. It helps only while the command runs, which with `--wait` is until finality. It leaves the copies of a pause or a cancellation, and those with a nonce between the first and the last. That is part of clients-87.
