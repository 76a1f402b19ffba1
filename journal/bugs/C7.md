Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestAStandbyWithTheDefaultLimitsTakesOverFromASlowRival$'

# A slow coordinator kept the standby idle

**How it showed.** With the leader limited to 2,500 of each block's 3,600 releases, p99 reached 83 s while the standby watched.

**Cause and fix.** Those of [coordinator-3](coordinator-3.md).

**Test.** The original rival, which fails it when the standby plans only its first batch. `TestAStandbyTakesOverFromARivalOfAnyPace` has five paces, and a longest wait of 23 s.

On real processes, `slow-rival.toml` passed with p99s of 7.0 s and 21.6 s.

**Cost.** While both send, the slower one's batches revert.

**Tried against it.** A second reading ran rivals of four paces in blocks with 11% to 50% to spare. The standby takes over, but there its copies crowded the block ([coordinator-18](coordinator-18.md)).
