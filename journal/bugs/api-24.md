Status: fixed
Test: go test ./internal/services/api -count 1 -run '^Test(OneLiarOfThreeCannotRenameATransaction|OneBadNodeOfThreeChangesNoLookUp)$'

# One lying node could show a transfer under another transaction

**How it showed.** One node of three changed the transaction's hash in a deposit's log, and the index kept it. With a false receipt it
had a waiting transaction called `failed`. By reading, the same held for a reference, the finality tag, and the figures in `reserves`.

**Cause.** These were read from one node, and no hash in the bridge's status covers them.

**Fix.** The API reads headers, logs, calls and receipts through `ethrpc.Majority`, which needs the same answer from more than half of the
nodes. A tag is where more than half of them have it.

**Test.** Both fail when one node is asked.

**Cost.** Every listed node gets every request, so three nodes do three times the work, and the replica decodes each log two or three times.
With one node down, both others must answer.

**Tried against it.** A false tag and a false call, in `internal/chain/ethrpc`. By a second reading, honest nodes may differ in a log's time, a base fee, gas used or a revert's
wording, but not in the order or the indexes of logs. If two differ while the third hangs, a request waits for it, for up to 15 s.
