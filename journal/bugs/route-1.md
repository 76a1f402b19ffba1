Status: fixed
Test: go test ./internal/services/gateway/intake -run TestARefusalIsFinal

# A refusal that a fast clock had stamped held its key up, and did not say why

**Found by** a reading of the fix of [use-3b](use-3b.md), and then shown on a gateway.

**How it showed.** A request whose `Trestle-Sent` was an hour ahead was refused. A corrected request under that key, from a true clock, got 503 with the advice to send it anew, which could not help for an hour.

**Cause.** The gateway orders a key's attempts by their callers' clocks.

**What is fixed.** The answer names the clock as a cause. Its test fails without that.

**What is left is a limit.** A new request from the true clock can be the same bytes as one that the fast machine sent an hour before its refusal, and that a proxy held. That one must not be paid.
If the gateway cut the stamp down to its own time, it would pay every held attempt of the fast machine. Nothing is stored or lost meanwhile, and only that key waits.

A second reading agrees.

**Cost.** None.

**Since then.** [A refusal is final for its key](open-5.md), and no clock is read.
