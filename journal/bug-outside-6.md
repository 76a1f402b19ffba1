Status: open
Test: go test ./internal/api -count 1 -run '^TestTwoNodesOfThreeSufficeWhileABlockArrives$'

# With one node of three down, a replica refuses a question that falls on a new block, and gives a false reason

**How it showed.** The outside check began to allow a 503 only where api.md does. In `theft`, `partitions` and `debts`, with one validator down, a
replica said "no more than half of its nodes answer" although two of three did. It happened four times in about 30,000 questions, each time
while a block was arriving. The next question was answered.

**Cause.** A transaction that the index lacks is looked up by a vote on its receipt. One live node had its block and the other not yet, so neither
answer had a majority. By reading, "the transaction is in a block that it has yet to index" is a 503 by the same race, with no node down.

**Why it is open.** No fix has been tried. The replica could look again for a moment.

**Test.** It is expected to fail.

**Tried against it.** Nothing more.
