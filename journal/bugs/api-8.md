Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestFinalIsNeverUndone$'

# `final` was said of `failed` and `voided`, which were then undone

**How it showed.** A reverted deposit of 250,000 was final at lane 0's depth, and was minted after a reorg. A voided transfer was
final at its repair's first confirmation, and then not final once the inbox passed it.

**Cause.** A failed transaction has no lane, so the first was used. A void counted from its source or its delivery, and not from
the repair.

**Fix.** Both need the last lane's confirmations, in the API and in the Go client. A void counts from the repair, which for the
index is the oldest one since which the entry has been marked.

**Test.** Its cases fail when each of those three choices is undone. `TestAnEndIsFinalOnlyWhenAllThatItRestsOnIsDeep` covers
`transfer.Describe`.

**Cost.** Both ends are final later.

**The Go client.** `TestARevertedTransactionIsNotTheEndOfItsOrder` (lab/e2e) and `TestVoidedIsFinalFromTheDepthOfItsRepair` (client) cover
it.

**Tried against it.** A second repair that writes the same word of marks. That made a final void not final, and its outcome `unknown`,
until the index looked for the oldest repair. A second reading ran the Go client's two tests.
Another read the API's fix and ran its test.
