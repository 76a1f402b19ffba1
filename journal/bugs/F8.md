Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAListSaysThatAReorgedTransactionHasFailed$'

# Lists said for ever that a failed transaction waited for a block

**How it showed.** Fifty blocks after a reorged transaction returned and reverted, its hash gave `failed` and the sender's list
`reorged`.

**Cause.** A revert leaves no log, and only the look-up by hash asked the nodes.

**Fix.** Every page asks for the receipts of its reorged transactions, once for each tip. One that returned and succeeded without
sending anything is `failed` too.

**Test.** Both of those fail without it.

**Cost.** Such a page counts against `node_rate`, once for ten transactions, and is a 503 if the nodes do not answer.

**Tried against it.** A receipt of a later block, or of another branch, is not used. A second reading read the fix and ran its test,
and tried nothing else.
A further reading replaced the block of the failure with another at the same height. Both lists and the hash went from `failed`, not final, back to `reorged`. If the node went on giving the orphan's receipt, the list was a 503.
