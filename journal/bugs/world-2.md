Status: fixed
Test: go test ./internal/plumbing/outbound -run 'SilentConnections'

# One silent HTTP/2 connection stops screening and webhooks

**Found by** an independent test of the services among real proxies and databases.

**How it showed.** A proxy stopped passing bytes on its open connections. After 100 s a payment was still `screening_unavailable`, and no new connection had been made.

**Cause.** A timeout ends only its stream, and that client sent no pings. Each caller made its own client. Those of alerts, of AWS KMS, of the gateway and of the API had no pings either, and that of Google KMS took 46 s.

**Fix.** `internal/plumbing/outbound` makes them all. It closes an HTTP/2 connection after 14 s of silence, or 6 s for nodes and feeds as before, and drops its idle connections when a request times out, which does the same for a pool of HTTP/1. AWS keeps its own client, with those pings. The two KMS clients were not tried behind such a proxy.

**Cost.** An idle HTTP/2 connection is pinged every 10 s, for the minute that it is kept.
