Status: fixed
Test: go test ./internal/engine/sending ./internal/services/api -run TestAVoidDepositDoesNotMake; npx tsx --test sdk/test/lanes.test.ts

# A void deposit behind a stalled one had small deposits refused

**Found by** reading how a quote reads ahead, and shown by these tests. A deposit of 200,000 had no room in 170,000, and a repair had voided one of 30,000 behind it. Five dollars were told to wait a day.

**Cause.** A repair counts every void entry into the cursor's value at once. The value of a lane's first transfers was thus short by the void ones behind them, so the stalled deposit seemed to fit and take all the room.

**Fix.** The API, the Go client and the SDK add those back.

**Test.** The two in Go fail without the fix. The SDK's uses a stand-in for the node.

**Cost.** After a repair, and while a lane carries more than its daily room, a client reads that lane's void marks, and searches the logs for each void entry that waits.
