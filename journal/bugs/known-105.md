Status: fixed
Test: go test ./internal/services/gateway/notify -run TestAWebhookThatIsDownPastTheRetentionLosesNoEventAndKeepsNobodyElses

# A webhook that the owner added lost events, and its receiver was not told

**Found by** the review of 0.4.0, by reading. The test reproduces it.

**How it showed.** A receiver that was down for longer than the `retention` went on from the oldest event that was left. Only the gateway's log said so.

**Cause.** Pruning passed over these webhooks on purpose, so that one partner's dead receiver could not keep every account's payments on disk.

**Fix.** Pruning waits for every webhook. Once a round's oldest event is an hour old, any failure sets the whole round aside, in the table that already keeps refused requests.
The webhook's position then moves on, pruning goes on, and only that account's events stay. A file's webhook with several connections does the same.

**Not chosen.** Only waiting for every webhook lets one partner fill the disk with everybody's payments. An event that names the gap still loses the events, and has no payment, which every receiver expects.

**Cost.** About 1 kB for each event that a dead receiver has yet to take, until the owner removes the webhook. `GatewayWebhookBehind` names it after ten minutes.
A receiver that hangs costs one timeout for each round of up to 8,192 events, so above about 500 events a second pruning still falls behind for it.
The last check of the test of the owner's webhooks, that a dead receiver keeps nobody's events, has moved into this test, which also demands that none is lost.
