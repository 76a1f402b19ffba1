Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestASignerThatHasNotBeenTriedIsNotCalledUnreachable$'

# Just after a start, a replica called signers unreachable that it had not tried

**How it showed.** By reading, after [outside-17](outside-17.md), and then in the test. `/v1/signers` listed each feed as `unreachable` until its first reply.

**Cause.** That is a feed's first state, and only the health knew that it was untried.

**Fix.** `/v1/signers` is a 503 until each feed has answered or failed in both directions.

**Test.** One feed that is down: a 503, and `unreachable` once it has been tried. It failed before the fix.

**Cost.** If a feed hangs as a replica starts, there is no list until that request times out, after 3 s.

**Tried against it.** The API's other tests. A second reading saw the test fail without the fix. The status page loads that list by itself, so the rest still shows.
