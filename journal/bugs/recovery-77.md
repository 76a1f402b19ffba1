Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestDebtsAreJudgedWithoutSearchingTheirLogs$'

# After a repeated payout, an old bridge could not be repaired through a pruned node

**How it showed.** A call made by hand had payouts repeated to two creditors. With a node that drops the audited state during the first search of a creditor's logs, the audit failed with `missing trie node`.
At the rate of [recovery-76](recovery-76.md), such searches outlast 128 blocks of Ashgrove on a year-old bridge, in every try.

**Cause.** Each creditor's debt was read from the state only when its turn came. So was the count of payments, for a block with too many for one reply.

**Fix.** All are read before the first search.

**Test.** That case, with a later forged debt, and with blocks whose payments must be read in pages. It failed without either half of the fix.

**Cost.** If there is a search at all, a call for each creditor that an incident names. The search itself still grows with the age of the repeat.

**Tried against it.** Its author found [recovery-78](recovery-78.md), and a second reading [recovery-84](recovery-84.md).

**Since then.** The Escrow now records which debts were paid, so the audit searches no logs for that. The code above is gone, and the test named at the top checks the outcome ([debts by position](../debts-by-position.md)).
