Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestConfirmationsDeeperThanTheNodesKeepStateStopNoSigner$'

# Raising confirmations beyond a node's state blinded every signer to that ledger's inbox

**How it showed.** In a review. After a live change to 200 confirmations, on nodes that keep 128 states, a signer never learned of
a repair. Nor could it have started, or followed the cursors.

**Cause.** It read the destination's epoch only from the state at the deepest lane's depth.

**Fix.** If that state cannot be read and the last repair is at least that deep, the head gives the epoch, as it does under a tag.

**Test.** Without the fix it was still in the old epoch when the repair was final.

**Cost.** None. A signer that starts on such a source still abstains until it has seen the blocks that its node has pruned pass
out of the deepest lane: 72 blocks in the test.

**Tried against it.** It does not leave the epoch a block before the repair is final.
A second reading ran the test and read the fallback. A passing failure of the node takes it too, which only has the signer serve
more until the next head.
