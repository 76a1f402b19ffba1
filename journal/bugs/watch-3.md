Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestARateLimitOnOneLedgerDelaysNoPauseOfTheOther$'

# A provider's rate limit on one ledger delayed the pause of the other

**Found by** reading how requests wait for a rate limit.

**How it showed.** Ashgrove's node announced heads, and each call failed after 15 s. The Minter was paused 29 s after an unbacked mint that Brindle's state alone proved.

**Cause.** A step waited for both heads' state before it judged either.

**Fix.** A step waits 3 s. A slower read goes on in the background, on a copy, and a later step adopts it. Nothing is cancelled, so a slow node still makes progress.

**Cost.** `/readyz` fails while a read is that late. [sentry-2](sentry-2.md) does the same for sending a pause.
