Status: fixed
Test: go test ./internal/services/api -run 'TestAWaitForACapIsNoStall|TestTheDailyCapDoesNotExplain|TestAStallIsNotReported|TestAReplicaThatStartsAfterRoom'

# The API's health confuses a stall with a wait for the caps

**Found by** an independent check of a recorded run under tight caps.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `stalled` from the moment that room returned until the next delivery | The whole wait counted as unexplained once the transfer fitted | It counts from the block that ended the cap's hold |
| `stalled` as of the block that had delivered the backlog | Backlogs are measured every 250 ms, and `as_of` was read afresh | A status measures again if a late transfer's inbox has moved since |
| `cap` for an expired deposit that only lacked a coordinator | Health held it against the daily cap, which it does not spend | Health and a transfer's status share one rule for the room |

The outside check's judge counts the minute from the same block. A replica that restarts reads the hold from its index. [health-1b](health-1b.md) covers one whose index lacks it.

**Cost.** A true stall that follows a cap's hold is reported after its own minute.
