Status: fixed
Test: go test ./internal/plumbing/webhook ./internal/services/gateway/store -count 1 -run 'HoldsUpOnly|SubjectsThatShareARequest'

# The other payments in a webhook request that kept failing waited with it

**Found by** an independent review of the manuals. On the real programs, a receiver that refused one payment of 20 heard the end of 2 of the others in 45 s.

**Cause.** A request that was aside was only ever retried whole. Retries also went in groups, each of which waited for its slowest answer.

**Fix.** If such a request fails again, each of its payments is tried alone. Once one is taken, only the refused ones stay aside. If none is, as in an outage, the request keeps its ID and body.
No retry waits for another's answer.

**What cannot be fixed.** A request that the receiver never takes cannot both be retried for ever and let its other payments' later events pass in order. So it is replaced, and an ID still names one body.

**Test.** Both of the sender's tests fail without the fix. The older one allowed 20 subjects to wait, and now allows one, whose event has a second ID. On the real programs all 19 ends now come within 7 s.

**Cost.** A receiver that answers everything with an error gets about four more requests a second, since one request in 5 s is then tried in parts.
