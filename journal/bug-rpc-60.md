Status: fixed
Test: go test ./internal/ethrpc -count 1 -run '^TestLinksToEverOlderBlocksDoNotAddUpPastTheLimit$'

# Links to ever older blocks added up past the limit on headers

**How it showed.** In a second reading of [rpc-58](bug-rpc-58.md), whose fix caused it. With a minute left, one view linked four blocks, each older than the last, in 59,514 requests. The limit was 20,000.
By reading, the status of a debt's payment links its payouts in that order, so it could read two million headers, or run out of time without naming a timeout. No answer was wrong.

**Cause.** The headers that were read for one block raised the limit for the next.

**Fix.** They count as read only for a block that a link has already reached.

**Test.** Those four links. All but the first are now refused at once. It failed without the fix.

**Cost.** As before rpc-58, a long link that broke off half way is refused at the next look if the time left no longer allows all of it.

**Tried against it.** The tests of rpc-37 and rpc-58. Nobody but its author has attacked it.
