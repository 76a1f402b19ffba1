Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestEveryAnswerNamesItsBlocksAndWaitsForNoOther|TestACallerThatPassesMinBlockSeesItsOwnPayment|TestAReplicaGoesNoFurtherThanMostOfItsNodes)$'

# In a partition, a replica denied a transfer for 24 s

**How it showed.** A replica was cut off together with one of its three validators, and gave 404s and empty lists with `behind:
false`.

**Cause.** It asked one node for its height, and otherwise went by `max_head_age`.

**Fix.** A denial needs more than half of the listed nodes, and without them the replica is behind after 2 s. With one listed
node, a denial needs a head under half of `max_head_age` old. It now needs a new block too, since a lone node that is cut off looks like
a block that is late.

**Test.** One case for three nodes, and one for a lone node. Each fails without its rule.

The original partition was rerun on a network: all 120 answers in 30 s were 503.

**Cost.** As api-4. With one node, a missed slot on Ashgrove makes denials 503 until the next block.

**Tried against it.** A second reading froze one validator of each ledger on a network, and then killed it. Every denial was still a
404, in up to 4 s. The lone node is [api-23](api-23.md).

**Since then.** A 404 no longer claims to be current, which no replica can prove ([clients-24](clients-24.md)). It names its blocks, and a caller that passes `min_block` is never denied its payment ([api-answers.md](../api-answers.md)).
