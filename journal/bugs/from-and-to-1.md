Status: fixed
Test: make sdk && go test -C lab ./e2e -run '^TestTheWebAppKeepsAPaymentBetweenItsLedgers$/^the_other_direction$'

# The web app paid one reference in both directions

**Found by** an independent tester, as web-1. A visitor redeemed 100, reloaded once it was signed, pressed the swap arrow and sent again. The recipient got 200, and the form had said that it could not be paid twice.

**Cause.** Each direction pays a reference once. The form carried its reference across a swap, and compared it with earlier attempts of one direction only.

**Fix.** A reference that the form makes names its direction and its route, as in `cedar:R-K7QM-2XPD-9RTA`, so any browser refuses it elsewhere. A change of From or To rewrites those marks and keeps the random part.
The form refuses a random part, or a typed text, that it has tried between other ledgers. A wholly new reference at each change was rejected, since Back then leads to a filled form that knows nothing of the payment.

**Cost.** A typed reference cannot pay the same amount to the same account in the other direction, from one browser.
