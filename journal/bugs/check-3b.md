Status: fixed
Test: go test ./internal/chain/ethrpc -run TestANodeThatHangsAfterAnnouncing

# A node that hung just after it announced a block delayed a read by 4 s

**Found by** an independent reading of the manuals: the list of limits allowed what the client's manual rules out.

**Cause.** One sound node had the block, and the other lacked it for a moment. The quorum waited for the third before it asked the second again.

**Fix.** It watches the node that lacked the block, and asks again once that has it.

**Test.** Without the fix, its read takes 4.01 s.

**Cost.** A request for a header every 100 ms, while a read waits so.
