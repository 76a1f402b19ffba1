Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestAVoidedRestOfADebtThatTurnsOutTrueIsRestored$'

# The voided rest of a debt could not be restored if it turned out to be true

**How it showed.** Two parked burns of 200,000 were paid 270,000 in part. A too-deep reorg dropped both, and a repair rightly voided the other
130,000. A second too-deep reorg brought them back. The creditor stayed 130,000 short.

**Cause.** A repair could only lower a debt, or have a whole payout delivered again.

**Fix.** The Vault records what its repairs have voided of each creditor's debts, and a repair may give back up to that much, as a negative amount. The admin
gains nothing that it would not have had by never voiding the debt: a quorum signed for it, it must be backed, and paying it spends the caps. A plan restores
each wrongly voided sum that no whole payouts add up to, after matching every past incident. A sum that was restored without cause counts as a forged debt.

**Test.** The audit said UNSOUND before. The creditor now ends with exactly 400,000, also after four more repairs. `testARepairRestoresNoMoreThanRepairsHaveVoided`
and the invariants, with a planted bug, cover the limit. `TestAPayoutWhoseDebtWasRestoredIsOwedAgain` found the API still calling such a payout `voided`, which it
now takes back once the sum has been restored ([api-33](api-33.md)).

**Cost.** A changed format: the amounts of `repair`'s debts and of `DebtVoided` are signed. Voiding a debt costs 22,000 more gas, so a call now takes 150
debts and 300 words of marks, down from 250 and 400.

**Tried against it.** `TestDebtsThatAreVoidedAndRestoredAtRandomEndExactly`. A successor cannot restore what its predecessor voided, so
a move now waits for that repair ([recovery-32](recovery-32.md)). A second reading also found [recovery-33](recovery-33.md), and played 300 histories of equal burns,
part payments and three too-deep reorgs (`TestDebtsOfEqualBurnsEndExactlyAfterRepeatedReorgs`), which all ended right.
