Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestARebuildEndsOnAPrunedNode$'

# A rebuild never ended on a pruned node

**How it showed.** On a quiet bridge 30 days old, nothing was stored after 20 attempts and 42,175 requests.

**Cause.** The indexer scanned to the head it had started from, found that block's state pruned, and threw the scan away.

**Fix.** It commits at most 2,000 blocks at a time, without state if that is pruned, and checks the totals at a later block.

**Test.** It fails when a missing state is an error.

**Cost.** None.

**Tried against it.** `TestWhatCouldNotBeCheckedIsNotServedAndIsReadAgain` hides a log in such a range. A second reading read the
fix and ran its test, and tried nothing else.
A further reading ran the test with a node that keeps 64 states, allows 500 blocks a query, and fails every 97th. The rebuild ended.
