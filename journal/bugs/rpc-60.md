Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestOneBadNodeOfThreeChangesNoAnswerAndCostsNoTime$'

# Links to ever older blocks added up past the limit on headers

**How it showed.** In a second reading of [rpc-58](rpc-58.md), whose fix caused it. With a minute left, one view linked four blocks, each older than the last, in 59,514 requests. The limit was 20,000.
By reading, the status of a debt's payment links its payouts in that order, so it could read two million headers, or run out of time without naming a timeout. No answer was wrong.

**Cause.** The headers that were read for one block raised the limit for the next.

**Fix.** They count as read only for a block that a link has already reached.

**Test.** Those four links. All but the first are now refused at once. It failed without the fix.

**Cost.** As before rpc-58, a long link that broke off half way is refused at the next look if the time left no longer allows all of it.
So is a link to a block just below one that was reached, however few headers it lacks.

**Tried against it.** The tests of rpc-37 and rpc-58. A second reading saw the test fail without the fix, and ran six series of links over about 20,000 blocks. None linked a false block, or read more headers than its limit, and each refusal took two requests.

- After a link to block 45, with less time left, 46 was linked in 3 requests and 44 was refused. After a link to 150, 45 was refused.
- A link that broke off after 19,000 headers was refused with less time, and finished in 1,081 requests with the first timeout.
- After a short link to block 45, a link to it from 40,000 was refused, and one from 20,090 read only the new headers.
- A block of another branch was not linked. That, or a link to a much younger block, makes headers be forgotten, and block 45 was then refused.

Each refusal is the "too far back" of [rpc-53](rpc-53.md), which names a longer timeout.

**Since then.** The search or link that had this fault is deleted, with the claim that it served ([answers.md](../answers.md)). The test now bounds the round trips of every kind of read.
