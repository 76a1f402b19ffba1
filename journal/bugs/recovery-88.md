Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestDebtsAreJudgedWithoutSearchingTheirLogs$'

# The search for payments of forged debts could outlast the audited state

**How it showed.** With a node that drops the audited state during that search, the audit failed with `missing trie node`. The search covers every block in which a forged debt has stood, and one that a move left behind stands for ever.

**Cause.** [Recovery-77](recovery-77.md) and [-78](recovery-78.md) read the debts before a search of one creditor's logs, and not before this one.

**Fix.** They are read before it too. If the Vault has never paid a debt, there is no search.

**Test.** That case, with and without an earlier payment. Both failed without the fix.

**Cost.** Once a forged debt has stood, a call for the count of payments. If that is not zero, the calls of recovery-78.

**Tried against it.** The histories in [recovery-83](recovery-83.md), by its author and in a second reading, which saw the test fail without the fix. It found [recovery-90](recovery-90.md).

**Since then.** The Escrow now records which debts were paid, so the audit searches no logs for that. The code above is gone, and the test named at the top checks the outcome ([debts by position](../debts-by-position.md)).
