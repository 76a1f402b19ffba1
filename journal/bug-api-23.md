Status: open
Test: go test ./internal/api -count 1 -run '^TestALoneNodeThatWasJustCutOffDeniesNothing$'

# A replica that is cut off with its only node denies a new transfer

**How it showed.** With one listed node, a deposit that is in a block is a 404 for up to half of `max_head_age`. If the cut lasts a
minute, the health can say `stalled`, with the reason `stale`. All three nodes being cut off with the replica is the same, for the
whole of `max_head_age`.

**Cause.** Until its next block is overdue, a node that is cut off answers exactly as a current one does. After that it answers as a
halted ledger does.

**Why it is open.** Only a block made after the request proves that the view is current, which is what the Go client waits for. On
Ashgrove that is longer than the 8 s that a request has, and on an idle chain it never comes. That was not built.

**Test.** It shows the denial, and is expected to fail.

**Tried against it.** Nothing more.
