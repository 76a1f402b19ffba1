Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestVoidingAWrongRestorationCancelsNoTruePayout$'

# After a wrong restoration had been voided, a true payout was made twice

**How it showed.** In an attack on [recovery-60](recovery-60.md), and without that fix too. A call made by hand restored a sum that had rightly been voided. An equal true payout
was parked, and the next repair voided the restored sum. After the resume the default audit called the true payout lost, and its plan paid it again. The full audit was right.

**Cause.** The default audit left out the incident with the restoration. It went back to older incidents only if no payouts added up to a voided sum.

**Fix.** It goes back whenever a voided sum is unexplained, before it looks for payouts.

**Test.** That case. The recipient got 20 for a burn of 10. The fix of [recovery-62](recovery-62.md) covers it too.

**Cost.** The audit matches all incidents while the last one has such a sum.

**Tried against it.** Random histories of 30 steps, with equal transfers, forgeries, reorgs past repairs, repairs of one end, false bases, and debts voided and restored by hand. See [recovery-57](recovery-57.md).
A second reading undid the fixes of recovery-61 to -67 together, and the test failed. With them, the drills and the simulation passed.
The fix of [recovery-71](recovery-71.md) has replaced the search for payouts that this rested on.
