Status: fixed
Test: go test ./internal/chain/books ./internal/services/api -count 1 -run '^(TestTheBlockBeforeATimeTakesFewRequests|TestAStatementsSearchForABlockGoesOnWhereTheNodeRateStoppedIt)$'

# A statement that begins before the index's first block spends all of `node_rate`, and never gets its balance

**Found by** the outside check. In `blackout`, a wiped replica refused 22 look-ups for `node_rate`, which the recorded questions should not have spent. They came after such statements.
On an idle network, after a wipe and 3 s of rest, one statement was enough: its balances said "Ask again in a second".

**Cause.** With no indexed block before the period, the search for its block interpolated from the genesis block, whose time is 0, as it is on Ethereum. It then took three requests for each halving,
which is more than a client's burst. The next request began again.

**Fix.** The search starts from block 1. A replica also keeps the last 1,024 headers that such searches read, each under the indexed block above it, so a search on a ledger with an uneven pace goes on where it was stopped.
Both tests fail without the fix. `blackout` then kept 43 of 43 checks in one run.

**Cost.** At most one more request for each search from genesis, and under 1 MB.

The judge counted too little for such a search, until [promise-2](promise-2.md).
