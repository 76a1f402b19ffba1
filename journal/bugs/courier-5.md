Status: fixed
Test: go test ./client/payments -run TestOneReplicasRetryAfterDoesNotKeepACallFromTheOther

# One replica's `Retry-After` kept the Go gateway client from the other

**Found by** an independent test of the clients.

**How it showed.** One replica was behind a maintenance page with `Retry-After: 3600`. A `Create` that was called while the other restarted slept for the hour.

**Cause.** The pause after a round was the longest `Retry-After` of any replica.

**Fix.** The header counts for at most a second, which is what a gateway asks for. The SDK's client never waited longer.

**Cost.** A proxy that asks for a longer pause is asked again after one or two seconds.
