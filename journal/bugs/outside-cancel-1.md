Status: fixed
Test: go test ./internal/services/gateway/intake -run TestACancellationThatRunsOutOfTimeDoesNotBlameTheDatabase

# A cancellation that ran out of time blamed the database

**Found by** the outside story `surge`, in [the whole run](../outside-runs.md) at 46767612. One of about 270 cancellations got "the gateway cannot reach its database or its nodes" after 4.06 s, with no fault under way.

**Cause.** A cancellation waits up to 4 s for its note to be final, and then answers 503 with that reason. This one's last read was opening a connection at the deadline. The dialler has a timer of its own,
so it failed just before the context ended, and its error passed for the database's. Both answers are 503 `unavailable`, and ask for the same request again.

**Fix.** An error at or after the deadline counts as the end of the wait.
