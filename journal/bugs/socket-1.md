Status: fixed
Test: make sdk && npx tsx --test sdk/test/failover.test.ts

# The SDK keeps a closed WebSocket whose reconnection hangs

**Found by** a reading of the SDK.

**How it showed.** A node's WebSocket closed, and the handshake of the next one was never answered. Every later request failed at once, though a new connection would have worked.

**Cause.** Viem waits for a handshake for ever, and makes no other attempt meanwhile. The SDK checked a connection only after a timeout, and a closed socket fails without one.

**Fix.** Any failure that is not the node's reply has the connection checked. If it is closed and viem has not reconnected within a timeout, and a new connection answers, the SDK drops viem's connection, and the next request makes another. The program's own subscriptions on it were told of the close, and are not renewed.
