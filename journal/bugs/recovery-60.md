Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^(TestOneRepairRestoresADebtThatWholePayoutsExplainInPart|TestARestorationUndoesNoEarlierPlan)$'

# After a right repair that restored a debt, the audit accused the bridge

**How it showed.** In one of 6,000 random histories, and in seeds 168, 257 and 287 of `TestDebtsThatAreVoidedAndRestoredAtRandomEndExactly`, which had never been run that far. Every creditor
had been made whole. The audit still named a voided debt, and asked for the backing to pay it again.

**Cause.** A plan cancels whole payouts for a sum that was wrongly voided, and restores what is left over. The next audit took the restoration off first, perhaps off another sum, and so
cancelled other payouts or none. Those that had been delivered again then looked forged.

**Fix.** The search for payouts leaves restorations out, and they are set against what it leaves over. Only one that does not fit there, and so was made by hand, comes before the search.

**Test.** The first case, and those three seeds. All failed without the fix.

**Cost.** The audit matches every incident once more for each restoration that was made by hand.

**Tried against it.** 6,000 random histories as in `TestACreditorIsPaidInFullWhateverCameBetween`, and the other random tests of internal/tools/repair with `-histories 250`. Also 400 seeds of each test of debts.
A second reading found that the fix had caused [recovery-63](recovery-63.md), and had left [recovery-61](recovery-61.md), [-62](recovery-62.md) and [-66](recovery-66.md).
The fix of [recovery-71](recovery-71.md) has replaced the search for payouts that this rested on.
