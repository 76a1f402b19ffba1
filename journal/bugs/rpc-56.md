Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestOneBadNodeOfThreeChangesNoAnswerAndCostsNoTime$'

# Through a slow or rate-limited provider, a denial on a quiet ledger never ended

**How it showed.** In a second reading of [rpc-54](rpc-54.md) and [api-90](api-90.md). Twenty tries that each ran out of time after 300 requests, as an API request does, gave no denial.
Nor did one try through a provider whose quota was spent after 300 requests, and returned 14 s later.

**Cause.** A search of the 1,024 blocks that failed kept nothing, and did not count as a long walk, for which a request waits out a quota ([rpc-38](rpc-38.md)).

**Fix.** The empty blocks are remembered by their hashes, and the search counts as a walk.

**Test.** Those two cases, on the view. Both failed without the fix.

**Cost.** About 4,000 hashes for each node. For 90 s after a search, a request that is rate limited waits longer before it fails.

**Tried against it.** The client's and the API's tests of denials. No replica was run against such a provider. A second reading followed what is remembered through reorgs and views that come out of order, by reading, and found nothing.

**Since then.** The search or link that had this fault is deleted, with the claim that it served ([answers.md](../answers.md)). The test now bounds the round trips of every kind of read.
