Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'SignsOnlyWhatIsMeant/unanswered'

# The web app pays twice behind its warning of an equal payment

**Found by** an independent test of the web app in a browser.

**How it showed.** The form said that an equal payment had been started, and that nothing would be sent until the visitor chose. Once the first payment was final, the button sent the second, with the warning still on the screen.

**Cause.** The notice came from what the form remembered, and the guard from the open attempts in storage.

**Fix.** `web/src/send/twins.ts` gives both from one value. A question stands until it is answered, and an answer covers one reference, recipient and amount.

**Cost.** None.
