Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestNoBatchCountsOnOneThatTheSlotWillRefuse$'

# A distant coordinator sends a batch behind one that a rival has put out of turn

**How it shows.** Seed 96007965 of the simulation. A batch of mints reverts with `MissingEntries(1, 65)`, and the oracle finds no cause. It is no regression: a541f0c gives the same fingerprint.
With that one check switched off, the run passes, and the standby delivers in the next block.

**Cause.** The leader is 500 ms from its nodes, so it sends a batch before it has seen the last included. Lanes 0 and 1 are announced.

| Block | What happens |
| --- | --- |
| 39 | The cursors are 100 and 65. The leader plans nonce 13 from there, to reach 110 and 70 |
| 40 | The standby takes lane 0 to 110. Nonce 13 can now move only lane 1, and the turn is lane 0's |
| 41 | The leader plans nonce 14 from here, behind nonce 13, to reach 120 and 75 |
| 42 | Nonce 13 reverts with `OutOfTurn` |
| 43 | The standby takes lane 0 to 120 |
| 44 | Nonce 14 has nothing left in lane 0, and starts after a gap in lane 1. It reverts |

Block 41 showed that nonce 13 was out of turn. But `sendBatches` asks only whether the batch in flight still fits the caps (`fallsShort`), and so builds on it.

The oracle's message is too harsh, since a race does explain the revert. In its replay nonce 13 fails too, and nonce 14 succeeds through lane 0. So the batch does not count as doomed, and no cursor is lower than in the replay,
which `MissingEntries` requires. It has no case for a rival that takes the only run without a gap.

**Why it stayed open.** No fix was built. It costs one reverted batch and that block's mints, and needs the distance, an announcement and a rival that comes first twice. The oracle was left as it is.

**Fix.** Lanes no longer have turns. The like case under the Slot is a batch in flight that a rival has made short. `planner.behind` now plays each batch in flight by all of the inbox's rules, so the next one starts from the right place. The seed tells another story now.
