Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'TestEveryCallOfTheSDKGetsItsTurnAndEnds/unanswered_prompt'

# The SDK's `authorize` waited for a wallet's prompt for ever

**Found by** an independent test of the clients.

**How it showed.** At a wallet that never answered, `send` ended after ten minutes, and `authorize` did not.

**Cause.** Each caller had to add the deadline. `authorize` did not, and nor did the signing of a local account's transaction, which may be a hardware wallet's.

**Fix.** Every request to an account goes through `askAccount`, which has the deadline.
