Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'AllThatItMayAndNoMore/stale'

# The SDK says "paid already" from a stale node, of a payment that a reorg dropped

**Found by** a second independent test of the clients.

**How it showed.** `send` returned the dropped transaction with `repeat: true`, and the web app said that nothing more was sent. The reference was unused.

**Cause.** A matching payment was believed whatever the age of the node's newest block.

**Fix.** If the node is behind, a payment that this call did not send and that is not final gives `CannotTellError`, as in Go.

**Cost.** None with a current node.
