Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'TestTheSDKPaysOnceByAnyPairOfWays/instant_payment_that'

# An SDK client without Brindle's transport deposited a text that was paid instantly

**Found by** the author of the SDK's fix of [regate-3](regate-3.md).

**How it showed.** An account paid a text instantly on Brindle. A client with only Ashgrove's transport and an API, as the web app is, then deposited the same text.

**Cause.** Only Brindle records an instant payment, and the API did not show them.

**Fix.** `/v1/instant-payments` reads them from the nodes, at the indexed block. Such a client asks it before a deposit with a text, and sends nothing without the answer.
Both the SDK and the Go client also took a stale node's "unused" for an answer. For an account that has sent linked batches, they now cannot tell.

**Test.** The scene was an expected failure before the fix.

**Cost.** A request to the API, and 1 of its `node_rate`, for 50 unused texts of a sender. A client with neither an API nor Brindle's transport can deposit only under numbers.
No client can see an instant payment that is in no block yet.

**Since then.** A look could not see a payment that was in no block, and the two still raced. [An instant payment can no longer have a text](open-2.md), so the look now only finds what earlier releases paid. For a batch from before the upgrade, see [open-2b](open-2b.md).
