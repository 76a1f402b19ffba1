Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestAReplicaFollowsAReorgThatGainsNoHeight|TestACallerThatPassesMinBlockSeesItsOwnPayment)$'

# A replica with one node crashed with a stack overflow

**How it showed.** `TestFinalityByTag` lost its API server to a stack overflow, at 8163e15. No released version had the bug.

**Cause.** The first fix of [api-22](api-22.md) could put a view of the ledger in the place of the client that the view itself wrapped, when the announced head was
more than a block from the elected one.

**Fix.** Since d771cdc the indexer's client is made once, and never replaced.

**Test.** A lone node announces four blocks between two looks at its head. On the commit before d771cdc, that overflows the stack.

**Cost.** None.

**Tried against it.** A second reading wrote that test, and read the rest of `follow`.

**Since then.** The election of a head in which this happened is deleted.
