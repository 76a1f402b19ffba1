Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'Mishaps/payment_that_ends'

# A finished payment pulls the visitor away from another page

**Found by** an independent test of the web app in a browser.

**How it showed.** A visitor who opened Status while the wallet was asking was taken to the transfer's page.

**Cause.** The form navigated even after it had been closed.

**Fix.** A closed form marks the payment as unseen instead, so the next form links to it.
