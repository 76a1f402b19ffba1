Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestADebtThatIsRestoredAfterItsPayoutWasRepeatedIsVoided$'

# A debt that was restored after its payout had been repeated was paid too

**How it showed.** In an attack on [recovery-60](recovery-60.md), and without that fix too. A plan had a wrongly voided payout delivered again, and a call made by hand then restored the debt.
The next plan kept the debt, and asked for it as a shortfall.

**Cause.** The restoration was taken to undo the void, which made the second delivery the wrong one.

**Fix.** A repair that lowers a cursor's count or value counts as having made good the sums that were wrongly voided before it. A later restoration of them is a forged debt, which the plan voids.

**Test.** That case. The recipient got 20 for a burn of 10.

**Cost.** None.

**Tried against it.** Random histories of 30 steps, with equal transfers, forgeries, reorgs past repairs, repairs of one end, false bases, and debts voided and restored by hand. See [recovery-57](recovery-57.md).
A second reading found that this fix caused [recovery-70](recovery-70.md), which narrows it, and [recovery-71](recovery-71.md).
The fix of [recovery-71](recovery-71.md) has replaced the search for payouts that this rested on.
