Status: open
Test: go test ./internal/api -count 1 -run '^TestNodesThatWereAllJustCutOffDenyNothing$'

# A replica that is cut off with most of its nodes denies a new transfer

**How it showed.** When all three listed nodes are cut off from the ledger, a deposit that is in a block is a 404 for up to `max_head_age`.
By reading, after a minute the health can say `stalled`, with the reason `stale`, as it can with one listed node.
Until `max_head_age` the replica does not say `behind`, with one node or three.

**Cause.** Until their next block is overdue, such nodes answer exactly as current ones do. After that they answer as a halted ledger's do.

**Why it is open.** The wait of [api-23](bug-api-23.md) would end the denial, but on Ashgrove it would make every 404 and every empty list of
every replica take up to 6 s, and half of them a 503. It was not tried with three nodes. Nothing that these nodes say tells a cut from a halt.

**Test.** It shows the denial, and is expected to fail.

**Tried against it.** Nothing more.
