Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'WithWallets/balance'

# The swap arrow drops the recipient and the reference

**Found by** an independent test of the web app in a browser.

**How it showed.** Only the amount stayed, so the form paid the visitor without saying so. The scene `balance, Max and swap` expected that.

**Cause.** The arrow was a link that carried only the amount.

**Fix.** It hands all three texts to the other form, as in [form-1](form-1.md).
