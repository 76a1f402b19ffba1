Status: open
Test: go test ./internal/chain/bridge -count 1 -run '^TestAFloodOfOnwardTransfersDoesNotReachAnotherRouteAtOnce$'

# A route's flood of onward transfers can make another route miss P5

**Found by** the review of 0.4.0, from [routes-seeds-1](routes-seeds-1.md) and [routes-seeds-3](routes-seeds-3.md).

**How it shows.** A destination that counterfeits sends onward burns. They become true deposits on a healthy route, and use its blocks and its caps.

**Cause.** The Forwarder passes on whatever waits, for anyone who calls it.

**The fix is built, and not in service.** Each connection has a limit a minute, by count and by value. See [next-ends](../next-ends.md#4-the-forwarder). It needs [loose-8](loose-8.md) fixed.
