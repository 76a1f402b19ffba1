Status: fixed
Test: make sdk && go test -C lab ./e2e -run '^TestTheWebAppKeepsAPaymentBetweenItsLedgers$/^another_last_ledger$'

# The web app told a visitor to pay a finished payment under a new reference

**Found by** an independent tester, as web-2. A redemption was reloaded half way, and sent again with another To. The form said "used for a different payment … give a new payment a new reference", of the same amount and address.

**Cause.** The two differed only in their last ledger, which the message left out.

**Fix.** The form [keeps a payment between its ledgers](from-and-to-1.md). Where only the API knows of the first, the message says that it was already paid, and on which ledger. It costs nothing.
