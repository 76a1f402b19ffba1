Status: fixed
Test: make test-sdk-errors

# The SDK's `pay` without an API sends the money, and never returns

**Found by** an independent test of the clients.

**How it showed.** The recipient was paid, and `pay` had not ended after 45 s.

**Cause.** An empty list of replicas counted as an outage.

**Fix.** It is `invalid_config`, as the manual says, and `pay` checks that before it sends. An older test expected `api_unavailable` of `quote` there, and now expects each code for its own cause.

**Cost.** None.
