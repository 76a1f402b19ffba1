Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheWebAppFindsTheRightTransfer$/^other_bridge$'

# The web app said "Not found" of a payment that another version of the bridge had made

**How it showed.** The reference had been paid through a predecessor or a successor. The form went to that transaction's page, of
which this bridge's API knows nothing, and kept the payment open for ever.

**Cause.** The form ignored `otherBridge`.

**Fix.** It names the transaction and that bridge, as `pay` does.

**Test.** The wallet's ledger shows a successor that paid the reference. Without the fix, the form went to the transaction's page.

**Cost.** None.

**Tried against it.** The same test resumes a payment that this browser had sent through another bridge, which is refused.
