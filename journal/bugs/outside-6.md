Status: fixed
Test: go test ./internal/services/api -count 1 -run '^Test(OneBadNodeOfThreeChangesNoLookUp|AHashIsNotDeniedWhileTheNodesHang)$'

# With one node of three down, a replica refused a question that fell on a new block, and gave a false reason

**How it showed.** The outside check began to allow a 503 only where api.md does. In `theft`, `partitions` and `debts`, with one validator down, a
replica said "no more than half of its nodes answer" although two of three did. It happened four times in about 30,000 questions, each time
while a block was arriving. The next question was answered.

**Cause.** A transaction that the index lacks is looked up by a vote on its receipt. One live node had its block and the other not yet, so neither
answer had a majority. By reading, "the transaction is in a block that it has yet to index" is a 503 by the same race, with no node down.

**Fix.** In both cases the replica looks again, five times in 2 s, also for a list with reorged transfers. If the nodes still differ, the 503 says so.

**Test.** The expected failure, and a receipt that is ahead of the index three times. Both fail without the repeats.

**Cost.** Such a 503 comes 2 s later, and each look counts against `node_rate`.

**Tried against it.** A second reading ran the tests again, and read the fix: the repeats end within the lookup's deadline, and none can turn a 503 into an early denial.

**Since then.** A look-up now answers from the index, so it needs no agreement on a new block.
