Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestARequestWhoseDeadlinePassesBreaksNoOther$'

# A request whose deadline passed could break the connection for all others

**How it showed.** A request once failed with "client is closed", after another's deadline. That run was not reproduced, and the cause below was found by reading.

**Cause.** go-ethereum sets a request's deadline on the WebSocket. If it passes just before the write, the write fails and the connection is replaced. That ends the
subscription, so `Watch` closes the client under whatever requests are under way.

**Fix.** A write has at least 4 s, however little is left of the request's time. The request still ends with its context.

**Test.** It counts connections, and failed without the fix.

**Cost.** A write to a peer that has stopped reading can outlast its request by up to 4 s.

**Tried against it.** The package's tests of frozen and slow links.
A second reading read the fix, ran those tests under the race detector, and found nothing.
