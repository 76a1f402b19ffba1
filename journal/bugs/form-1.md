Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'Mishaps/reload'

# The web app burns a second time after a reload

**Found by** an independent test of the web app in a browser.

**How it showed.** Type 100, press the swap arrow, enter a recipient and press Redeem. Reload at once, and press Redeem again. The recipient and the reference were gone, and a second 100 was burned, to the visitor. Any link with an amount did the same.

**Cause.** After a reload the form guessed which stored attempt it had been showing: the newest undecided one, unless the URL had an amount. The swap arrow put the amount into the URL. The guard against equal payments did not apply, because the recipient was now another.

**Fix.** The form records what it sends, in the tab's history entry, as the button is pressed (`web/src/send/texts.ts`), and takes the amount out of the URL. A reload reads that record. The swap arrow uses the same record, and no longer a link with an amount.

**Not chosen.** Putting the attempt's ID into the URL: a retry that the wallet declines removes its attempt, and the URL would then name nothing while the first attempt is open. Recording at every keystroke: browsers drop such writes above 100 or 200 in ten seconds, and the one that matters could be among them.
