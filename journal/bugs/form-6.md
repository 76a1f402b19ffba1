Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'Mishaps/one_payment'

# Two tabs both show "Delivered" for one payment

**Found by** an independent test of the web app in a browser.

**How it showed.** It was a lead: two equal payment links in two tabs. Each link gets its own reference, and the second tab asks about the first payment. After "Resume that one", both wallets have the same order, one payment is made, and both tabs showed it as if each had paid.

**Cause.** The notice of a repeat came from the SDK's `repeat`, which is false for every call that has given a wallet the order.

**Fix.** The transfer's page counts the stored attempts at its payment. If there are several, it says that they are one payment, in every tab.
