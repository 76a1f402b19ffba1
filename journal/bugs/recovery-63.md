Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^(TestASumIsNotSetAgainstTwoRestorations|TestAnExcessThatWasVoidedAgainIsNotStillOwed)$'

# A restoration that was too large had a payout repeated, or stopped the audit

**How it showed.** In an attack on [recovery-60](recovery-60.md), whose fix caused it. A plan restored two sums, and a call made by hand restored as much again. After the right repair the
audit accused the bridge. In another history it found a forged debt that was not owed, and so refused the node's logs and gave no verdict.

**Cause.** Before the search for payouts, the restoration was set against sums that a plan had already restored, or for which a payout was about to be cancelled.

**Fix.** What plans have restored is set aside. If a restoration was made by hand, payouts are cancelled for one sum at a time.

**Test.** Both cases. In the first the recipient got 20 for a burn of 10, and in the second the audit failed.

**Cost.** With such a restoration, the lanes are matched once for each sum.

**Tried against it.** Random histories of 30 steps, with equal transfers, forgeries, reorgs past repairs, repairs of one end, false bases, and debts voided and restored by hand. See [recovery-57](recovery-57.md).
A second reading undid the fixes of recovery-61 to -67 together, and the test failed. With them, the drills and the simulation passed.
The fix of [recovery-71](recovery-71.md) has replaced the search for payouts that this rested on.
