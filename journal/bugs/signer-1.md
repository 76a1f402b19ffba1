Status: fixed
Test: go test ./internal/plumbing/daemon -count 1 -run '^TestAStalledTLSConnection.*$'

# A stalled TLS connection stopped a listener for good (also api-1)

**How it showed.** A stranger sent TLS KeyUpdate requests and read none of the replies, and then opened enough connections for
that one to be closed. The feed or the API answered nobody from then on, while `/readyz` said ready, and the service did not stop
when told to.

**Cause.** Closing a TLS connection waits for its write lock, which the blocked reply held. The limiter closed it from the accept
loop with its own lock held, and so did the server's shutdown.

**Fix.** The limiter closes the TCP connection underneath. When the grace for a shutdown ends, it does the same to every
connection.

**Test.** The test stalls a connection, crowds it out, and then stalls another before it stops the service. With only the
limiter's fix, the service was still running after 20 s. With the TLS connection closed in place of the TCP one, the listener
answered nobody. The limit is 64 connections there, for speed. On a busy machine the server may be too slow to reach the stall, so
a second test uses a pipe, on which every write stalls. It too failed without the fix.

**Cost.** None.

**Tried against it.** The second stall, which showed that the first fix had left the shutdown open to the same attack.
A second reading ran the tests and read the limiter and the shutdown for another close that can wait, and found none.
