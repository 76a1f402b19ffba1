Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'Mishaps/(searches|invisible)'

# The search misses a reference in lower case and a pasted link, and invisible characters are quoted as nothing

**Found by** an independent test of the web app in a browser.

**How it showed.** A generated reference in lower case found nothing, and so did a link to a transfer. An invisible character in an amount, an address or a search was reported as `“”`.

**Cause.** Whatever was no ID, hash or address was searched for as a reference, exactly. Messages quoted a stray character as it was.

**Fix.** A link to the app, to the API or to a block explorer opens its transfer. A search without a match that has the form of a generated reference goes on to that spelling, if it has a match. The exact text comes first, since `rent-2027-0001` has that form too. `web/src/stray.ts` names an invisible character by its code point.
