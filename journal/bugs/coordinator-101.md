Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestLanesShareABatch$'

# Preferring a batch that no delay spoils leaves small mints waiting

**How it showed.** A second reading of the fix of [coordinator-96](coordinator-96.md) had the planner alone play 4,000 histories under tight caps, with limits on bytes and gas and with lane checkpoints.
Lane 0's longest wait grew in 19, by up to 11 s.

**Cause.** If some delay would spoil each plan with lane 0, a run of lane 1 to a lane checkpoint was preferred, block after block.

**Fix.** Another plan is preferred only if it takes lane 0 as far. All 4,000 histories then had the same longest waits and final cursors as at a541f0c.
Asking that of every lane brings back coordinator-96's seed.

**Test.** One such state. It fails at 31efa20, and passes at a541f0c.

**Cost.** In such a state a late batch can revert, as it could before.

**Tried against it.** A second reading saw the test fail without the condition, and had the planner play 4,000 histories of its own, with tight caps, bursts, gas limits and lane checkpoints.
Each lane's longest wait was the same as when the first plan is always taken. Without the condition, lane 0's grew in 408, by up to 84 s. No batch was late in them.

**Since.** `LaneLeftShort` is gone, so no delay spoils a batch. The test above now guards the same outcome.
