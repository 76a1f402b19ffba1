Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKLetsAnHonestWalletPayItsOwnAddress$/signs_slowly'

# A wallet that is slow to sign cannot pay its own address

**How it showed.** A second reading found it in the fix of [clients-81](clients-81.md). The node drops a head's state while the wallet's owner signs, which on geth takes 128 blocks, or two minutes on Brindle.
A key's first `send` to itself then failed with the node's error. So did `authorize` for a contract's wallet that is on both ledgers, after its owners had signed. Nothing was sent, but a wallet that always takes that long could never do either.

**Cause.** Both went on reading at the head from before the signature.

**Fix.** After the proof of a key, the attempt starts again at a new head, and keeps the proof. After an order's signature, `authorize` reads only the newest code.

**Test.** Both cases, which fail without the fix. The node is a fake, which refuses the state of every block that it showed before the signature. Each wallet must be asked once.

**Cost.** A wallet that proves its key has its order checked twice.

**Tried against it.** By its author: the tests of clients-80 and clients-81, and the web app's. By reading, a deposit's signature for the token is still followed by a simulation at the earlier head, as it always was. On Ashgrove that leaves 25 minutes.

A second reading saw the test fail without the fix, and found [sdk-65](sdk-65.md). It found no fault in the restart, with a fake wallet on a running ledger.
While the wallet signed, the order was paid elsewhere, its reference paid something else, the money was spent, the call was aborted, the wallet switched chains, or the node died. Each time it signed once, nothing was sent, and the answer was true.
A batch, and a `pay` whose nonce always read 0, signed once and paid once. A contract for which its owner's key signed was refused after one signature, whether or not its code showed afterwards.
By reading, a call restarts at most once, and never after it has sent the order. Each time that `pay` sends again is a new call, which may ask for the proof again.
