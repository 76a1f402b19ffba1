Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'SignsOnlyWhatIsMeant/second_link'

# A second payment link keeps the first one's amount

**Found by** an independent test of the web app in a browser.

**How it showed.** After `#/redeem?amount=25`, the link `#/redeem?amount=40` left 25 in the form.

**Cause.** The form was made anew only when the path changed. A stored attempt of unknown outcome also took the place of a link's amount.

**Fix.** Every visit makes a new form. A stored attempt fills it in only if the link has no amount, or the attempt's own. Editing the amount takes it out of the URL, so a reload still brings the attempt back.

**Cost.** None.
