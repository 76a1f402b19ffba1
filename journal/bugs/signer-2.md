Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestAHalfDeadConnection(ToAFeed)?IsReplaced$'

# A half-dead HTTP/2 connection blinded a service for nine minutes

**How it showed.** After a NAT or a load balancer forgot a connection, every request to that node or feed went down the same
connection, though a new one would have worked.

**Cause.** Go's default transport sends no HTTP/2 pings, and a request that times out leaves its connection in the pool.

**Fix.** Each node has a transport of its own, which pings a quiet connection and drops its idle ones after a failure. The feed
reader pings too.

**Test.** A proxy forgets its connections. Both tests pass after about 6 s over HTTP/2, and without the pings both were still
failing after a minute.

**Cost.** A ping on an HTTP/2 connection that has been quiet for 2 or 3 s.

**Tried against it.** HTTP/1.1, where one request that picks a forgotten connection can still take its full 15 s before the next
succeeds.
A second reading ran the tests and read both transports, and found nothing.
