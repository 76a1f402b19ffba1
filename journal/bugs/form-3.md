Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'Mishaps/(refusal_that|confirmed_after)'

# The form's errors stay after they have stopped being true

**Found by** an independent test of the web app in a browser.

**How it showed.** "The bridge is paused" stayed after the resume. "The payment is not confirmed… Try again" stayed beside the same payment's "Delivered".

**Cause.** Only an edit or the next attempt removed an error.

**Fix.** `web/src/send/outdated.ts` ties each error to what the form watches anyway. A doubt ends when its attempt has been found. A refusal for a pause, a queue, a block, the balance or a missing quote ends with the first clean quote that has reached the refusal's blocks.
