Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestANodeThatRefusesEveryProbeHasNoHead$'

# A WebSocket provider whose quota was spent counted as a halted ledger

**Found by** an independent test of the core.

**How it showed.** The monitor's provider kept the socket open, refused every request and announced no head. An honest bridge was paused as `unverified`.

**Cause.** A rate limit counted as an answer to the probe for ever, so `Head` gave the old block from memory with no error.

**Fix.** After four refused probes with no new head, `Head` returns the refusal, in every program. The connection stays. The original case passes now.

**Cost.** None.
