Status: fixed
Test: go test ./internal/plumbing/webhook -run CrashOrHangTheReceiver

# Webhook requests that were aside held up all others if they failed slowly

**Found by** an independent test of the gateway. A good payment's events had not come after 45 s.

**Cause.** What was aside was retried in turn, before each round.

**Fix.** That of [known-10b](known-10b.md), which retries them beside the others.

**Test.** With 300 requests aside that time out, each later event must come within 2 s.

**Cost.** None.

The case that first showed it has not been run again.
