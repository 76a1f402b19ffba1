Status: fixed
Test: go test ./internal/services/gateway/intake -run TestARequestThatAProxyHeldIsNotPaidAfterALaterCallWasRefused

# A request that a proxy held was paid after a later call had been refused

**Found by** the fix of [use-3](use-3.md), which covered only the attempts of one call.

**How it showed.** A call gets no answer. A second call with its key gets `reference_in_use`, and the caller cancels the other payment. The first request then arrives, and is accepted.

**Cause.** The gateway kept nothing of a refusal, and could not tell a late request from a new try.

**Fix.** Both clients put the time on each attempt, as `Trestle-Sent`. The gateway keeps that of a key's last refusal for the retention, and answers 503 to an attempt that is no newer. A new try is accepted as before.

**What cannot be fixed.** Without the header, a late request and a new one are the same bytes. Attempts from two machines are ordered only as well as their clocks agree.
A caller without a valid API key or scope may store nothing, so a 401 or `forbidden` speaks only for the replica that gave it.

**Test.** It fails without the fix, for one payment and for a batch.

**Cost.** A row for each refused key, and one more look-up for each payment, in the same round trip.

**Since then.** What it called unfixable held only while a refused key could be tried again. [A refusal is now final](open-5.md), and the header is deleted.
