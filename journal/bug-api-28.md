Status: fixed
Test: make sdk real-release && go test -C lab ./e2e/anvil -tags anvil -count 1 -run '^TestFinalityByTag$'

# A replica with one node crashed with a stack overflow

**How it showed.** `TestFinalityByTag` lost its API server to a stack overflow, at 8163e15. No released version had the bug.

**Cause.** The first fix of [api-22](bug-api-22.md) could put a view of the ledger in the place of the client that the view itself wrapped, when the announced head was
more than a block from the elected one.

**Fix.** Since d771cdc the indexer's client is made once, and never replaced.

**Test.** It failed once in this way, and passes now. It depends on when anvil's blocks are announced, so it need not fail every time without the fix.

**Cost.** None.
