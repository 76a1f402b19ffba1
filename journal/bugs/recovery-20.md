Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^(TestAVoidedDebtThatTurnsOutTrueIsRestoredInFull|TestOneOfTwoEqualVoidedPayoutsThatTurnsOutTrueIsRestored)$'

# A voided debt that turned out to be true was restored only in part

**How it showed.** A too-deep reorg dropped a parked burn of 50, a repair voided that debt, and a second such reorg brought the burn back. The
creditor also had a later payout of 30, and was paid 60 of 80. In another case all was restored, but the audit still named a voided sum,
which an operator would have paid again. A second reading found both.

**Cause.** The plan took the newest payouts that fitted the voided sum, and stopped. It also counted an earlier payment in part against the
payouts that it had chosen.

**Fix.** If the newest do not add up, it searches for some that do. Those count as parked just before the repair that voided them.

**Test.** Both cases failed before the change.

**Cost.** None.

**Tried against it.** 150 random histories of true and forged debts to one creditor, paid in parts across three repairs: each ended with exactly
the true payouts and the shortfall paid. A sum that no whole payouts add up to is [recovery-21](recovery-21.md).
A further reading voided two equal payouts, and brought one burn back. It was not restored, since the second payout took the place of the first. The
search now repeats until it finds no more, which costs one matching for each such copy. The second test failed before that. See also [recovery-27](recovery-27.md).
Another reading checked that the search ends: each pass adds a payout, and the Vault refuses one of zero, which would repeat for ever.
