Status: fixed
Test: go test ./internal/services/gateway/store -run TestAReplacedPrimaryThatStillTakesWritesIsLeft

# The gateway never followed a failover if Patroni hung on the primary

**Found by** an independent tester of 0.4.0, who froze Patroni alone.

**How it showed.** The others promoted a new primary after 27 s. No replica took a payment after 88 s.

**Cause.** The old PostgreSQL still took writes, though none of its commits ended. Each new connection went to the host that had connected last.

**Fix.** Among several hosts, a connection passes over one whose commits wait for a standby that is not connected. It takes such a host only once all others have failed, so that `/readyz`
and the metrics can still name the cause. On leaving such a host, all other connections are replaced too.

**Cost.** One more round trip for each new connection, if the URL has several hosts. While no host has a standby and one is silent, a connection takes 2 s.
