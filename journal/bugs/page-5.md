Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'SignsOnlyWhatIsMeant/true_causes|AndAnExplorer/long_sums'

# The web app's messages name the wrong cause

**Found by** an independent test of the web app in a browser.

**How it showed.** A reference that another payment had just used got "Try again with the same reference". `1.1234567`, `$250` and `-5` got the advice about thousands. "Declined in the wallet" stayed beside later mistakes. The status page broke a sum over two lines.

**Cause.** The SDK calls a conflict only once it is final. One message served every amount that could not be read, nothing cleared an error, and the books' columns had fixed widths.

**Fix.** The form asks the API about the reference before it asks the wallet, and names the other payment. Each flaw of an amount has its own words. An edit clears an error, unless that says that a payment may go through. A sum widens its cell.

**Cost.** One more request to the API for each payment, beside the quote.
