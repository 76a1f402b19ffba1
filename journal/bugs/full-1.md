Status: fixed
Test: go test ./internal/services/gateway/dispatch -run 'TestSendingDoesNotWaitForFollowing|TestANewLeaderGoesOnFromTheCursorAndSearchesForNoFill|TestFollowingReadsEachBlockOnceHoweverManyBatchesThereAre|TestARecheckThatRunsOutOfTimeKeepsItsProgress'

# After a change of leader, a route's deposits never caught up

**Found by** the review of 0.4.0, at 1,500 + 1,500 payments a second on 20 machines. The leader was frozen for 20 s. One route's deposits
then stayed behind for the remaining 25 minutes, and about 111,000 acknowledged ones were in no block.

**On one machine.** [slow-logs.toml](../../lab/scenarios/slow-logs.toml) has 60 deposits a second, half of them fast, nodes that take 60 ms
for each block of a log query, and a change of leader. Each figure is of one run on four cores.

| | 0.4.0 | Fixed |
| --- | --: | --: |
| From the acknowledgement to a block, p99 | 19.5 s | 3.3 s |
| Fast deposits until they are filled, p99 | 21.9 s | 5.5 s |
| Payments that had arrived, and were shown otherwise 90 s after the traffic | 569 | 0 |

**Cause.** Three faults fed each other.

1. Each look at a batch searched for its fills backwards from the head, and for its deliveries from the lane's end.
2. A look that timed out kept nothing. So did the task `recheck`: it stored its checkpoint with the context that had just run out, so after a
   reorg it asked about the same ends for ten minutes.
3. A batch counted as in flight until a look had succeeded, and sealing waits while too many are in flight.

**Fix.** The carriers say which batches wait for a block, so sealing knows nothing of following (`dispatch/flights.go`). The leader reads each
block's logs once, [forwards](../following-forwards.md). For an older block, it asks for the one that the payment's stored progress names.
A look and a recheck store what they have found, also when their time is up.

**Cost.** The leader keeps up to 64 MiB of logs for each ledger of a route, and commits a cursor every two seconds.

**Test.** All four fail on 0.4.0.
