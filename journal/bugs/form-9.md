Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'Mishaps/tap'

# On a phone, a tap on a row opens its recipient

**Found by** an independent test of the web app in a browser.

**How it showed.** In a narrow list the addresses fill the middle of each row, so a tap searched for an address.

**Cause.** The addresses were links above the row's own link.

**Fix.** In a narrow list they take no taps. The transfer's page has the same links.
