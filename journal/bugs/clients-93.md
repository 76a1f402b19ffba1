Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestACallThatGetsItsNonceBackCancelsNoPause$'

# Withdrawing a call's spare copy cancelled a pause

**How it showed.** In a second reading of [clients-91](clients-91.md), whose fix caused it, before that was released. After the reorg of that case, the mempool held a pause of the same key under the second copy's nonce.
`refuse` replaced it with an empty transaction and exited 0. When the nonce in between came back, the bridge went on running.

**Cause.** The command took whatever had that nonce for its own copy. A pause replaces the key's pending transaction, and by reading the command raised its fee until the node took the empty one.

**Fix.** That fix is undone. The command only names the copy.

**Test.** That case, which failed without this. The test puts the pause into the mempool itself.

**Cost.** Clients-91 is open again.

**Tried against it.** The admin's tests. A second reading saw the test fail on the code before. A command whose call is in no block still replaces a pause that a reorg has dropped below it ([clients-96](clients-96.md)).
