Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^Test(TakingBackAForgery|RepeatingAnotherCreditorsPayout)MakesNoVoidedDebtGood$'

# A debt that was rightly restored was taken for forged, and its burn was paid twice

**How it showed.** In an attack on [recovery-66](recovery-66.md), whose fix caused it. A call made by hand voided a true debt. It, or a later call, also moved a cursor back, for a forgery or for another
creditor's payout. The debt was restored and paid, and the next plan had its payout delivered again.

**Cause.** Any repair that moved a cursor back counted as having made good every wrongly voided sum, of every creditor.

**Fix.** It counts only if it made an entry to that creditor due again. Where the cursor had left the source's history, it counts if it went back before one of the creditor's parked payouts, or took back
something that was settled in that lane.

**Test.** Three cases. In each the recipient got 20 for a burn of 10.

**Cost.** While a voided sum is unexplained, the audit reads the entries that such a repair made due again, and the creditor's debts.

**Tried against it.** By its author only: 2,700 random histories with two creditors, amounts of 10 to 200,000, forgeries, and debts voided, restored and paid, but no reorgs. One failed, which is
[recovery-71](recovery-71.md). By reading, the rule for a cursor that has left the source's history can still count too much.
A second reading played random calls by hand against an independent count of the money, and 46 of 200 histories failed with this fix in place. The fix of recovery-71 has replaced it.
