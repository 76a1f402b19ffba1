Status: fixed
Test: go test -C lab ./e2e -run TestRelayPaysADebtBesideOneThatCannotBePaid

# `trestle relay` paid no debt behind one that could not be paid

**Found by** an independent test of the operator's tools. Two payouts of one batch became debts, and the issuer unblocked the second recipient. `trestle relay` with that one's ID failed on the first, on every run.

**Cause.** The command turned the ID into its transaction, and `relay.Deliver` stopped at the first creditor that failed.

**Fix.** An ID names only its own transfer. Given a transaction, `Deliver` tries every creditor, and its error names those that failed.

**Test.** It fails without the fix. The original case now passes.
