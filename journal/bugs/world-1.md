Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'RestoredFile'

# An SQLite backup that was restored after a crash paid twice

**How it showed.** An independent test of the gateway's surroundings restored a backup beside the old log. The recipient got 900 of 600.

**Cause.** That of [ops-1](ops-1.md).

**Fix.** The same.

**Test.** The same. In the original case the recipient now has 600 of 600.

**Cost.** None beyond that.
