Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^(TestACursorLastsForTheRetention)$'

# With a short retention, a stream that was away for 20 s got a 410

**Found by** an independent test of the API and its readers.

**Cause.** A block's age counted from its own time. A cursor needs every block that is not final in the last lane, so with a retention under that lane's wait the horizon followed right behind the newest cursor.

**Fix.** The age counts from when the replica saw the block final in every lane. Beyond its 4,096 summaries, finality is taken to have lagged as it does now.

**Test.** It fails without the fix. The original case, on the real programs, failed before the fix and passes with it. Two helpers of other tests now let blocks become final before they age them.

**Cost.** Transfers are kept longer by the last lane's wait.
