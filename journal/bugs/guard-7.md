Status: fixed
Test: go test ./internal/services/gateway/intake -run TestBatchesWithoutBodiesKeepOutNoOtherAPIKey

# A `read` key keeps all batches out

**Found by** an independent test of the gateway's guards. Beside 400 requests without bodies, no batch of another key got an answer.

**Cause.** A request took one of eight shared turns before its scope was checked, and the wait for a turn had no limit.

**Fix.** The scope is checked before the body is read. Each API key has its own eight turns, and a wait ends with 503 after 4 s.

**Cost.** Bodies can take 32 MiB for each API key, and not in all.

The test fails without the fix, and the case that first showed it now passes.
