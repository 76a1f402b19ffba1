Status: fixed
Test: go test ./internal/engine/sending ./internal/services/api ./transfer -run 'ThatCannotMove|TestQueueWait'

# A large deposit that fitted, ahead of one that did not, had every small one refused

**Found by** an independent test of the fix of [tally-1](tally-1.md). Three quarters of the room stayed free, and 5 dollars were said to wait a day.

**Cause.** Only a lane's first transfer was read. If that fitted, the lane was taken to spend all of its room.

**Fix.** The Go client, the SDK and the API read up to eight, and count those before the first that cannot fit. [porter-7b](porter-7b.md) removed that bound.

**Test.** They fail without the fix. The SDK shares the cases of `TestQueueWait`, and has `lanes.test.ts`. The original case now passes.

**Cost.** Up to eight searches of the logs for each check, in place of one. That is only while a lane has less daily room than it carries, and than eight of its largest transfers.
