Status: open
Test: go test ./internal/audit -count 1 -run '^TestAPrunedNodeOutlastsTheSearchOfAPredecessorsLogs$'

# During a move, the search of one Vault's logs can outlast the state of the other

**How it showed.** The old Vault had once repeated a payout to a creditor, and the new one parked a forgery between the handovers. With a node that drops the audited state during the search of that creditor's
logs, the audit fails with `missing trie node`. By reading, a void of an inherited debt does the same after a move, since the predecessor is read only once it is needed.

**Cause.** The fix of [recovery-77](bug-recovery-77.md) reads one deployment's debts before its searches. Deployments are reconciled one after the other, so the second reads its state after the first one's searches.

**Fix.** None was tried. It would take matching every deployment's lanes before any debts are balanced. An archive node avoids it.

**Test.** That case, as an expected failure.
