Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKPassesOverAReplicaThatIsBehind$'

# The SDK waited for ever on a replica that was behind

**How it showed.** The first replica was cut off from its nodes, and the second had the transfer final. After 45 s `wait` was
still at 1 of 8 confirmations.

**Cause.** `sdk/src/api.ts` moved on only for a 5xx or a 429, and a replica that is behind answers 200.

**Fix.** On `as_of.behind` it asks the others, and keeps that answer as the last resort.

**Test.** Without the fix, `wait` was aborted after 45 s.

**Cost.** While all replicas are behind, each request goes to all of them.

**Tried against it.** A replica that is behind beside one that is down: its answer is still returned, marked as behind.
A second reading ran the test, and read the failover between the pages of one transaction, which a cursor's 410 makes safe.
