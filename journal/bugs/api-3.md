Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestEveryAnswerNamesItsBlocksAndWaitsForNoOther|TestACallerThatPassesMinBlockSeesItsOwnPayment|TestADatabaseThatWentBackDeniesNothing|TestAReplicaFollowsAReorgThatGainsNoHeight)$'

# A 404 or an empty list was lag, in four ways

**How it showed.** A replica denied a transfer, with `behind: false`, (a) after PostgreSQL went back, (b) after a reorg to a
shorter branch, (c) after one of equal height that was not yet announced, and (d) when the node that it asked lagged.

**Cause.** It waited for one node's height, and compared that with the tip in memory and not with the database's.

**Fix.** Before a denial it takes a view of all its nodes, and waits to have that block by hash. It follows shorter branches
(api-4). Each commit has a serial number, and a read that finds a lower one makes the replica catch up again before it answers.

**Test.** One case for each. (a) fails without the serial, (b) when lower heads are ignored, and (c) when heights are compared.
F3's test fails when only one node is asked.

**Cost.** A denial takes a request to every node, shared among the clients that wait.

**Tried against it.** A webhook compares its place with the index again after the database has gone back. A second reading froze and
killed a node of three on a network (see [F3](F3.md)), and found no wrong answer.

**Since then.** A 404 names its blocks, and a caller that passes `min_block` is never denied its payment ([api-answers.md](../api-answers.md)).
