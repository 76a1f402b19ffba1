Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'TestEveryCallOfTheSDKGetsItsTurnAndEnds/many_open_prompts'

# 64 open prompts stopped every call of an SDK client

**Found by** an independent test of the clients.

**How it showed.** With 64 prompts unanswered, a `balance` through the same wallet never ended.

**Cause.** Prompts held the slots for a node's requests, even after their calls had ended. One that waited for a slot could also appear after its call was aborted.

**Fix.** A prompt takes no slot.

**Cost.** The SDK does not limit how many prompts a wallet gets at once.
