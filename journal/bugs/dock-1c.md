Status: open
Test: go test ./internal/services/gateway/dispatch -run TestAHookThatComesBackAmidLoneRequestsIsNotSwamped

# A small screening hook that comes back while lone requests multiply is swamped for minutes

**Found by** trying the fix of [dock-1b](dock-1b.md) with faults of ten lengths. A hook with two workers hangs for 12 s on a backlog of 600. It then has hundreds of abandoned requests to finish, and later payments wait behind those.
They show `screening_unavailable`, and it heals by itself. A hook with 20 workers can delay them by over 10 s.

**Cause.** [queue-2](queue-2.md) needs about 600 requests within 15 s to find the good payments among those that hang. Until its first answer, a hook that has just come back looks the same.

**Tried.** At 100 requests a second the test still fails. At 50, or at 8 until some payment is answered, that of queue-2 fails.

**Left to try.** Ask again about a payment that the hook has answered, in place of the empty list. That would tell the two apart, if there is such a payment.
