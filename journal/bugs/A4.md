Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestShortfallIsFoundAfterARepairInUnequalParts)$'

# Unequal epochs turned the solvency check off

**How it showed.** After a repair in two calls on the Vault and one on the Minter, a wiped monitor missed a drain of 500,000.

**Cause.** The two slacks were added only while the epochs were equal, and each epoch counts the calls on its own side.

**Fix.** Timestamps decide whether a node has yet to show the other side's repair.

**Test.** Both unequal cases fail when equal epochs are required again.

**Cost.** None.

**Tried against it.** A repair on one side alone, as an interrupted one leaves.
`TestAShortfallWaitsOnlyForAViewThatMayLag` covers lagging nodes.
A second reading ran the tests and read the fix, and found nothing.
