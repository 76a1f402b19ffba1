Status: fixed
Test: make sdk && go test -C lab ./e2e -run '^TestTheWebAppKeepsAPaymentBetweenItsLedgers$/^an_equal_payment_on_another_route$'

# The web app took a payment on one route for the twin of one on another

**Found by** an independent tester, as web-5. After 250 had arrived on Brindle, 250 to Cedar got "An equal payment was started earlier".

**Cause.** The comparison left out the route.

**Fix.** An earlier payment between other ledgers is asked about only while the visitor has not seen it sent, and the question names its ledgers. It costs nothing.
