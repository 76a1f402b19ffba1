Status: fixed
Test: make test-sdk-errors

# The SDK never left a WebSocket that had gone silent

**Found by** an independent test of the clients.

**How it showed.** A proxy kept one connection open and passed nothing on. New connections would have worked, but `pay` had not returned 130 s after its transfer was sent.

**Cause.** Each request timed out, and nothing closed the socket. Viem's keep-alive awaits no reply.

**Fix.** After a timeout, `plumbing/socket.ts` asks the connection for the chain ID. If that gets no answer and a new connection does, it closes the socket, so that viem reconnects and renews its subscriptions.
A node that is silent itself keeps its connection: viem has no timeout for a handshake, and a `fallback` would never reach its next node.

**Test.** It fails without the fix, for a socket alone and in a `fallback`.

**Cost.** Recovery takes two of the transport's timeouts and viem's delay, 22 s by default. A silent node gets one more connection attempt in each such period. The web app's bundle grew by 5 kB.
