Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestARestorationInAnOlderIncidentHasNoBurnPaidTwice$'

# The default audit lost sight of a restoration, and its plan paid a burn twice

**How it showed.** In the same attack. A plan had a wrongly voided payout delivered again, and a call made by hand restored its debt as well. The next repair set the two against a later, equal
burn. Then the default audit called that burn lost. The full audit was right.

**Cause.** The call had the basis of the plan before it, so it counted as part of an incident that was taken as settled.

**Fix.** Once any repair has restored a debt, all incidents are matched.

**Test.** That case. With the fix of [recovery-61](recovery-61.md) alone, the recipient got 30 for burns of 20. The later fix of [recovery-66](recovery-66.md) covers this case too,
so the test fails only without both. This one stays, so that both audits always judge a restoration alike.

**Cost.** After a restoration, the cost of an audit grows with the number of incidents, for good.

**Tried against it.** Random histories of 30 steps, with equal transfers, forgeries, reorgs past repairs, repairs of one end, false bases, and debts voided and restored by hand. See [recovery-57](recovery-57.md).
A second reading undid the fixes of recovery-61 to -67 together, and the test failed. With them, the drills and the simulation passed.
The fix of [recovery-71](recovery-71.md) has replaced the search for payouts that this rested on.
