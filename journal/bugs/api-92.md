Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestOneBadNodeOfThreeChangesNoAnswerAndCostsNoTime$'

# A waiting transaction without a chain ID got past the charge for a denial's check

**How it showed.** In a second reading of [api-90](api-90.md). Showing that such a transaction waits took 22 requests, and on a quiet ledger 1,056, after which it could not be told.
By reading, the API charges that lookup as one, so a client that left a cheap one in the pool could still take the nodes far past `node_rate`.

**Cause.** Its sender was not recovered, so the nonce decided nothing, and the check of a denial ran instead.

**Fix.** The nonce decides for it too.

**Test.** With and without a chain ID, on a busy ledger and a quiet one, in at most four requests. A used nonce is still not called waiting. It failed without the fix.

**Cost.** None.

**Tried against it.** The balancers of [rpc-40](rpc-40.md). A second reading saw the test fail without the fix. On a quiet ledger, it had a node show transactions with a `v` of 0, 1, 35 and 36, with empty signatures, with a high `s`,
with a type and chain ID 0, and with a used nonce. None was called waiting. By reading, the check is still not charged for a transaction of an unknown type, or one that the nodes show without a receipt after its nonce was used.

**Since then.** The search or link that had this fault is deleted, with the claim that it served ([answers.md](../answers.md)). The test now bounds the round trips of every kind of read.
