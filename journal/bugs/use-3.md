Status: fixed
Test: go test ./client/payments && make test-sdk-errors

# A gateway's client says "refused" while its own earlier attempt is on its way

**Found by** a second independent test of the clients.

**How it showed.** A proxy delayed a request past its timeout. The retry got `reference_in_use`, the caller cancelled the other payment, and the delayed request was paid.

**Cause.** After an unanswered attempt, both clients doubted only a refusal by a proxy or of the API key.

**Fix.** They doubt every refusal that may pass, which adds `reference_in_use` and `limit_exceeded`, also for each payment of a batch. The error is then `NoAnswerError` or `ErrUnknown`. A 429 or a refused connection leaves no doubt.

**Cost.** Such a call must be made again.

**What it left** is fixed in [use-3b](use-3b.md).

**Since then.** `reference_in_use` and `limit_exceeded` are [final for their key](open-5.md), so the clients no longer doubt them.
