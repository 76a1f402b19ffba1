Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'AllThatItMayAndNoMore/abort'

# The SDK sends after its signal has aborted, and waits for a wallet for ever

**Found by** a second independent test of the clients.

**How it showed.** A key signed and paid 3 s after the abort. A call whose wallet left a prompt open had not ended after 640 s.

**Cause.** The signal was looked at only between blocks, and the ten minutes began once the wallet had answered.

**Fix.** Every request to a node or a signer goes through the call's signal ([known-12](known-12.md)). A payment's prompt has ten minutes. That of `authorize`, which several owners may sign, has only the signal.

**Cost.** A wallet's owner who takes over ten minutes must start again. If the wallet still sends the transaction, the retry finds it.
