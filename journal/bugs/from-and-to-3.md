Status: fixed
Test: make sdk && go test -C lab ./e2e -run '^TestTheWebAppKeepsAPaymentBetweenItsLedgers$/^back_to_an_earlier_form$'

# Back led the web app to pay a started payment on another ledger

**Found by** an independent tester, as web-3. An onward payment was reloaded at the wallet's prompt. After Back, the form said that it was started earlier, showed To as Ashgrove, and paid there.

**Cause.** That entry of the history was from before To was chosen, and the notice matched by reference alone.

**Fix.** Such an entry takes the started payment's last ledger. The notice shows only while that is chosen, [any other is refused](from-and-to-1.md), and the list of open payments names both ledgers. It costs nothing.
