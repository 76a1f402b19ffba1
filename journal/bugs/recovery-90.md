Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestDebtsAreCorrectedAcrossMoves$'

# After a move, a forgery for an inherited creditor needed Brindle's state to outlast the matching

**How it showed.** A successor that had never been repaired paid one debt, and parked a forgery for a creditor whose debt it had inherited. With a node of Brindle that drops the audited state
while the first logs are read, the audit failed with `missing trie node`, so no repair could be planned. The thief chooses the creditor, and how long the matching takes.

**Cause.** The fix of [recovery-88](recovery-88.md) reads the debts before the search for payments, and that matched the predecessor too. Its status is read early only if the Vault has been repaired ([recovery-84](recovery-84.md)).

**Fix.** The predecessor is left alone unless this Vault or a later one has been repaired. Only a void asks about it.

**Test.** That case. It passed before the fix of recovery-88, and failed after it.

**Cost.** None.

**Tried against it.** By its author only: the histories with several creditors in [recovery-83](recovery-83.md). The ten histories of recovery-84 fail if a later Vault's repair is not counted.
A second reading saw the test fail without the fix, and found by reading that only a void asks for an inherited forgery. The histories in [recovery-91](recovery-91.md), on nodes that keep their state, include 60 such forgeries and their repairs. It found nothing.

**Since then.** A move now keeps the Escrow and its lines of debts, so no debt is inherited and no predecessor is reconciled. The code above is gone, and the test named at the top checks the outcome ([debts by position](../debts-by-position.md)).
