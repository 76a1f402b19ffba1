Status: open
Test: go test -C lab ./e2e -count 1 -run '^TestANodeThatInventsStateStopsNoDelivery$'

# One node of three that misstates state stops a coordinator

**How it showed.** In a second reading of [coordinator-4](bug-coordinator-4.md). The node that had each block first gave a false nonce for the
coordinator's account. After 30 s a signed deposit still waited, although the other two nodes were sound. By reading, a false pause, cursor, epoch
or base fee does the same, and so does an estimate that always reverts.

**Cause.** The destination is read from one node, which is benched only when a request fails.

**Why it is open.** No fix was built. A vote on each read would stop a coordinator that has only one good node, which it must survive. Changing nodes
when nothing moves needs a sign of waiting work that the liar cannot hide, and the feeds are asked from the cursors that it reports.

**Test.** It is expected to fail.

**Tried against it.** Nothing more.
