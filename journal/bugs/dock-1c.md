Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAHookThatComesBackAmidLoneRequestsIsNotSwamped

# A small screening hook that comes back while lone requests multiply is swamped, if it has allowed nothing yet

**Found by** trying the fix of [dock-1b](dock-1b.md) with faults of ten lengths. A hook with two workers hangs for 12 s on a backlog of 600. It then has hundreds of abandoned requests to finish, and later payments wait behind those.
They show `screening_unavailable`, and it heals by itself. [mend-4](mend-4.md) ends that once the hook has allowed any payment since the replica started.

**Cause.** [queue-2](queue-2.md) needs about 600 requests within 15 s to find the good payments among those that hang. With no payment known to be good, a hook that hangs on all of them looks the same until its first answer.

**Tried.** A slower pace until a payment is allowed. At 16 to 50 requests a second, a later payment still waits up to 35 to 60 s. With at most two starts at a time it waits 4 s, but queue-2's good payments then take from 46 s to over 200 s.

**Fix.** The gateway retries four lists of a queue at a time, or 16 lone payments, unless the hook has shown that it has room. [queue-2](queue-2.md) has that rule, and [screening.md](../screening.md) the lists.
