Status: fixed
Test: go test ./internal/engine/sending ./internal/services/api ./transfer -run 'NineLargeDeposits|RestsOnUnread|TestReadAhead'

# Eight or more large deposits that fit, ahead of one that did not, had small ones refused

**Found by** a second reading of the fix of [porter-7](porter-7.md), and shown by a test. The refusal said that 5 dollars would wait a day.

**Cause.** A check read at most eight transfers of a lane. If all fitted, or if it could not read one, it took the lane to spend all of its room.

**Fix.** Each `Queued` event has its lane's cumulative value, so the Go client, the SDK and the API find the first transfer that does not fit by doubling and halving. The answer is exact for any number.
If the nodes do not show those logs, the clients refuse only what would expire either way, and say "cannot tell" where the answer rests on them.

**Test.** The first, which was expected to fail, now passes with the same ledgers, and the API has it too. The SDK has `lanes.test.ts`.

**Cost.** While a lane carries more than its daily room, a check makes about two searches of the logs for each doubling of the transfers that fit: one if none fits, and 17 for 300.
It made at most eight, and none if eight of the largest fitted. The Go client keeps them for a block.
