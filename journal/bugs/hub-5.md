Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestARateLimitIsKnownWhateverItsWords$'

# A command gave up at a rate limit with the status 403 or 503

**Found by** an independent test of the core. It was left of [known-13](known-13.md).

**How it showed.** A provider refused every request for 15 s. `audit` exited 1 after 0.2 s or 5 s.

**Cause.** A provider's words for a limit were learned only from replies with the status 200.

**Fix.** They are learned from any refusal in JSON, except a 401. The original case passes now.

**Cost.** A provider that refuses a wrong API key with a 403 in JSON keeps a command waiting for 75 s before it says so.
