Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestOneBadNodeOfThreeChangesNoAnswerAndCostsNoTime$'

# A link past a stopped node took 33 requests for each block

**How it showed.** In a second reading of [rpc-37](rpc-37.md). Where a balancer gave blocks of a replaced branch by number, and the true ones by hash, a link over 20,000 blocks took 625,854 requests.

**Cause.** For each block it asked for the next 32 by number, although the last 32 had been of no use.

**Fix.** After a header that had to be read by hash, it asks for only one by number.

**Test.** That link, in at most 41,000 requests. It failed without the fix.

**Cost.** One more round trip after such a header.

**Tried against it.** The other tests of links and tags. A second reading found nothing: each header is still checked by its hash.

**Since then.** The search or link that had this fault is deleted, with the claim that it served ([answers.md](../answers.md)). The test now bounds the round trips of every kind of read.
