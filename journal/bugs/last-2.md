Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestARequestThatHangsDelaysNoRetryOfItsPause$'

# One send that hung delayed that ledger's pause by 15 s

**Found by** an independent test of the fix of [sentry-2](sentry-2.md). The Minter was paused after 16 s, and not 1 s. A read of the nonce that hung did the same.

**Cause.** The monitor began no send to a ledger while one was under way.

**Fix.** It begins one every second, and goes on from the first that the node takes. None is cut short before then, so a node that is slow to answer every request still gets a pause.

**Cost.** A slow node has a bid's four requests under way for each second that it takes.
