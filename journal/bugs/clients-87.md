Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestACallIsMadeOnceThoughItsCommandIsRunAgainBeforeAReorg$'

# An admin's call is made twice if its command is run again, and a reorg gives the first run its nonce back

**How it shows.** Another command with the same key takes the nonce of `refuse`, which exits with "cannot tell". The operator runs it again at once, and that run uses the next nonce.
A reorg then replaces those blocks, and the new branch has both runs' transactions and not the other command's. What a second call can do is in the table of [clients-66](clients-66.md).

**Cause.** The contracts run a call as often as it is sent, and a transaction that has been signed cannot be taken back.

**Fix, in part.** One run used to sign both copies by itself. It then kept a call on one nonce ([admin-sending](../admin-sending.md)).

**Fix.** Every call goes through the role's executor. The two runs name the same history, so whichever comes second reverts. Copies within one run share an ID too.

**Test.** Both transactions get into blocks, and one makes the call. A run no longer gives up at a lost nonce, so the test interrupts the first.

**What did not work.** A first run that waited until the other transaction was final. A stolen admin could make `replace` lose its nonce to `cancel-all --watch`, and so hold up its own removal by that wait each time.
