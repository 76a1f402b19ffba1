Status: fixed
Test: go test ./internal/coordinator -count 1 -run '^TestAStandbyTakesOverFromARivalOfAnyPace$'

# A slow coordinator kept the standby idle

**How it showed.** With the leader limited to 2,500 of each block's 3,600 releases, p99 reached 83 s while the standby watched.

**Cause and fix.** Those of [coordinator-3](bug-coordinator-3.md).

**Test.** Rivals at five paces, the original one among them. The longest wait is 23 s. It fails when the standby plans only its first batch.

**Cost.** While both send, the slower one's batches revert.
