Status: open
Test: go test ./internal/api -count 1 -run '^TestOneLiarOfThreeCannotRenameATransaction$'

# One lying node can show a transfer under another transaction

**How it showed.** One node of three changed the transaction's hash in a deposit's log, and the index kept it. By reading, the same
holds for a reference, the finality tag, and the figures in `reserves`.

**Cause.** These are read from one node, and no hash in the bridge's status covers them.

**Why it is open.** It needs every log and call from more than half of the nodes, which about triples the load on them. That was not
tried.

**Test.** It is expected to fail.

**Tried against it.** Nothing more.
