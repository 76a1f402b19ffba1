Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestSDKActions$'

# While the signers were away, every request for the status went to every replica

**How it showed.** In a second reading of [clients-24](clients-24.md). By reading, one replica that hung then held up each poll of the web app's status by 10 s, just when that had an outage to report.

**Cause.** A status without `time` was passed over for every caller, though only a balance and a refusal need that.

**Fix.** It is passed over only for those.

**Test.** "a status without the time is not held up by the other replicas" counts the requests.

**Cost.** None.

**Tried against it.** The scene "nobody confirms the time" still passes over the first replica. A second reading saw the test fail without the fix. By reading, the mark is never sent, so a browser makes no preflight request for it.
