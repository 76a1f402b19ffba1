Status: fixed
Test: go test ./internal/engine/sending ./internal/services/api ./transfer -run 'ThatCannotMove|TestQueueWait'

# Two large deposits that waited for the cap had every small one refused

**Found by** an independent test of the caps. A tenth of the cap was free, and the clients, the API and the gateway said that 5 dollars would wait a day.

**Cause.** The amount of a lane's next transfer was bounded from the lane's count and sum, so a lane that could not move was taken to spend all the room. A lower lane that could not move also counted against a higher one.

**Fix.** Where the bound does not decide, the Go client and the SDK read that transfer's log, and the API its index. A lane that cannot move counts only for a transfer that must wait for room anyway.

**Test.** They fail without the fix. The SDK shares the cases of `TestQueueWait`, and has `lanes.test.ts`.

**Cost.** A search of the logs for each check, only while a lane has less room than it carries and than its largest transfer. If the node lacks the log, the bound stands.
