Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestARestartDoesNotForgetHowFastBlocksHaveCome)$'

# A restart made the monitor pause an honest bridge

**Found by** an independent test of the coordinator, the monitor and the ledgers.

**How it showed.** A deposit was minted on a branch with blocks 1 s apart, which a shorter one replaced. The monitor restarted, and paused for `premature`.

**Cause.** That blocks had come faster than `min_block_time` was only in memory.

**Fix.** It is saved at once. With an empty disk the pause remains: see [deliver-3b](deliver-3b.md).

**Test.** It fails on 530cbd75. The case that first showed it fails on 530cbd75's programs, and passes now.

**Cost.** A restart no longer brings back the configured block time. After one fast block, an early delivery of true entries may only raise `suspicious` until `memory.json` is deleted.
