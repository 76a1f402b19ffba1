Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestPagesNeitherSkipNorRepeatAcrossAReorg$'

# A batch's pages skipped or repeated across a reorg

**How it showed.** A reorg moved a batch of 150 between two pages, which then held 100 transfers, or 250.

**Cause.** A cursor is a position in a block.

**Fix.** A cursor also has a fingerprint of both ledgers' facts up to its place. If those have changed, the answer is a 410, and
the caller starts again. That covers lists too.

**Test.** The batch moves back, forward, or from no block into one. It fails without the comparison.

**Cost.** Cursors have a new form, and a reorg can end a walk through the newest pages.

**Tried against it.** New blocks leave a cursor good. A replica catches up before it refuses one, since it may be from the other. A
second reading read the fix and ran its test, and tried nothing else.
A further reading replaced the batch in a block of the same height, with as many orders, one more or one fewer, and with another deposit in a block ahead of it. Each old cursor got a 410.
