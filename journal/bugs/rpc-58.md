Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestOneBadNodeOfThreeChangesNoAnswerAndCostsNoTime$'

# A long link that had been made was refused at the next look

**How it showed.** In a second reading of [rpc-37](rpc-37.md), with no fault. A link over 20,055 headers was made with 202 s left. Ten blocks later, with 190 s left, the same block was "too far back", although only ten headers were new.
By reading, a status looks again when it waits for a block, or when the node has dropped the state during the walk. It then failed after doing all the work, if the timeout was just enough or the node was slow.

**Cause.** The limit was compared with all the headers between the two blocks, and it shrinks with the time left.

**Fix.** Headers that are remembered do not count, if a link has reached the block before. The link itself is the same.

**Test.** Those two links, one with over 20,000 new headers, which is still refused, and a block of another branch. It failed without the fix.

**Cost.** Headers of another branch count as read, so after a long reorg a walk can exceed the limit by their number.

**Tried against it.** The tests of rpc-37. A second reading saw the test fail without the fix, and found [rpc-60](rpc-60.md). It read for a false link, and found none: the count only decides whether to start.
By reading, a link to a much younger block of the same ledger makes the node's older headers be forgotten, and they then count again. If that happens during a link, it reads them again, whatever the limit.

**Since then.** The search or link that had this fault is deleted, with the claim that it served ([answers.md](../answers.md)). The test now bounds the round trips of every kind of read.
