Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGetsPastWhateverBlocksItsKey$'

# A retry waits behind the stuck transaction of an earlier run

**How it showed.** It was found by reading. If the base fee outgrows a transaction that an earlier run left in the mempool, a
retry takes the next nonce, and raises its own fee to no effect. Nothing is paid twice.

**Cause.** A call watched only its own transaction, and no standard call shows which transaction holds a nonce.

**First fix.** The SDK read the mempool by three methods and remembered its hashes, so that it could send the earlier call again with a higher fee. A program that had restarted
still waited wherever the mempool was hidden. That fix caused [sdk-9](sdk-9.md), [sdk-11](sdk-11.md), [sdk-40](sdk-40.md) to [sdk-43](sdk-43.md) and [sdk-67](sdk-67.md) to [sdk-69](sdk-69.md).

**What cannot be done.** No client can get past its own stuck transaction and always spare a stranger's: [clients-13](clients-13.md) has the proof. That claim is withdrawn.

**Fix.** A key that is given to the SDK is the SDK's. When a transaction that none of its calls is following has held the first free nonce for five blocks, one waiting payment
takes that nonce, and raises its fee until the node accepts it. That needs no mempool and no stored state. A wallet's nonces are never touched.

**Test.** `earlier_run` retries from a new client behind a mempool that shows nothing, which is the case that stayed stuck. In `stranger`, four payments wait and only one outbids.
`TestTheSDKLeavesOtherTransactionsAlone` has a stranger's transaction that is not stuck, and a wallet's.

**Cost.** The payment's first transaction, at the later nonce, reverts. Another program that uses the same key can have its stuck transaction replaced.
