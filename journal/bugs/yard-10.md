Status: fixed
Test: go test ./internal/services/gateway/intake -run TestOneAPIKeysCancellationsTakeTurns

# One API key's cancellations slowed every key's payments

**Found by** an independent test of the gateway. With 2,000 connections cancelling, instant payments took up to 14 s, and the replica was not ready.

**Cause.** Each cancellation took its own place in the queue for writes, where sealing, accepting and the lease wait too.

**Fix.** An API key has four cancellations at the database at a time. One that waits for Brindle holds no turn.

**Test.** It fails without the turns.

**Cost.** A cancellation that gets no turn in 4 s gets 503.

The case that first showed it now passes on the real programs.
