Status: fixed
Test: go test ./internal/chain/ethrpc -run LackABlockOfLogs

# With one node of three silent, a query for a lost block's logs took 4 s to fail

**Found by** reading the fix of [check-20](check-20.md). An API replica asks for one block's logs by its hash. It has not been shown on the real programs.

**Cause.** Once most nodes have said that they lack a block, the last can only show that they may be about to get it. Other reads wait 1 s for that, but logs waited as long as for a vote.

**Fix.** They wait 1 s too.

**Test.** It fails without the fix.

**Cost.** If the only node that has the block takes over 1 s, the query fails, and its caller asks again.
