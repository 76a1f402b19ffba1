Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'Mishaps/no_coin'

# An account without coin gets the node's raw words

**Found by** an independent test of the web app in a browser.

**How it showed.** The form showed the node's "insufficient funds" as a payment that was not confirmed, and did not mention "Send without gas".

**Cause.** The SDK checked the coin only for keys of its own. A wallet's refusal became an `UnconfirmedError`.

**Fix.** That refusal, from a wallet or from an estimate, is now a `RefusedError` with `insufficient_gas`. The form offers the sponsor if there is one.
