Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestDebtsAreCorrectedAcrossMoves$'

# After a move, Brindle's state had to outlast the matching of every incident

**How it showed.** A repair had voided an inherited debt. With a node of Brindle that drops the audited state while the first logs are read, the audit failed with `missing trie node`.
By reading, 128 states last two minutes there, which large incidents can take, and since [recovery-74](recovery-74.md) every audit matches them all.

**Cause.** The predecessor's status, on both ledgers, was read only once it was needed.

**Fix.** If a Vault has been repaired, its predecessors' status is read before any log.

**Test.** Ten histories with one or two moves. All failed without the fix.

**Cost.** About ten calls for each predecessor of a Vault that has been repaired.

**Tried against it.** A second reading saw the test fail without the fix, and had Brindle's node drop its state at the first search of debts in the histories of [recovery-83](recovery-83.md). It found nothing.

**Since then.** A move now keeps the Escrow and its lines of debts, so no debt is inherited and no predecessor is reconciled. The code above is gone, and the test named at the top checks the outcome ([debts by position](../debts-by-position.md)).
