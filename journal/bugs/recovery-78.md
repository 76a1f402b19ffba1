Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestDebtsAreJudgedWithoutSearchingTheirLogs$'

# During a move, the search of one Vault's logs can outlast the state of the other

**How it showed.** The old Vault had once repeated a payout to a creditor, and the new one parked a forgery between the handovers. With a node that drops the audited state during the search of that creditor's
logs, the audit fails with `missing trie node`. A void of an inherited debt did the same after two moves, since a predecessor was read only once it was needed.

**Cause.** The fix of [recovery-77](recovery-77.md) reads one deployment's debts before its searches. Deployments are reconciled one after the other, so the second reads its state after the first one's searches.

**Fix.** Every deployment's lanes are matched first. Before the first search, the debts of all of them are read, and those of each predecessor that left a debt to one of their creditors.

**Test.** That case, and the ten of `TestAnInheritedForgeryThatWasPaidExplainsNoVoidedSum`. It and three of those fail without the fix.

**Cost.** If there is a search at all, such a predecessor's incidents are matched even if they turn out not to matter. Ashgrove's state must still outlast the matching, by reading.

**Tried against it.** A second reading had both nodes drop their state at the first search of debts in the histories of [recovery-83](recovery-83.md), which have moves. It found [recovery-88](recovery-88.md).

**Since then.** The Escrow now records which debts were paid, so the audit searches no logs for that. The code above is gone, and the test named at the top checks the outcome ([debts by position](../debts-by-position.md)).
