Status: fixed
Test: go test ./internal/services/signer ./internal/plumbing/daemon -count 1 -run '^Test(ASignerWhoseKeyHangsSaysSo|ATaskThatHangsDoesNotKeepAServiceFromStopping)$'

# A signer whose key or disk hung said that it was signing

**How it showed.** 30 s into a call to the key that had not returned, the feed said `signing` and `/readyz` said ready. SIGTERM
did not end the process.

**Cause.** The state changed only when a step ended, or when a new block had waited, and a service waited for its tasks without
limit.

**Fix.** The feed and `/readyz` report a step that has run for over 10 s. A service exits with an error if a task has not stopped
30 s after it was told to.

**Test.** With no limit on a step, the feed still said `signing` after 30 s.

**Cost.** None.

**Tried against it.** No new block arrives in the test, so the lag cannot give it away. The signer resumes once the call returns.
A second reading ran the tests and read the feed and the stop, and found nothing.
