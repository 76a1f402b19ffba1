Status: fixed
Test: go test ./internal/services/gateway/store -run TestAReaderThatReachesAnOldServerDoesNotCallTheAccountsLost

# One read from a replaced primary could make the gateway say that it had lost data

It was found by reading every place that can say "lost data". A replica that had read a change to the accounts, and then reached an old server that lacked it, marked every route on the sound one.
That takes a replica which has written nothing since the failover, so the window is about a second. The test shows it with a reader on an old copy.

**Fix.** The replica first asks the server that takes its writes, and marks the routes only if that one lacks the change too.
