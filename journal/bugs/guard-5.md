Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'PruningWaitsForEveryWebhook'

# A replica that started without a webhook made the other lose its events

**How it showed.** An independent test of the gateway restarted one of two replicas without the webhook while its receiver was down. The receiver never heard of 20 of 20 payments, and nothing was logged.

**Cause.** Each start replaced the list of positions, so pruning no longer waited. The sender then skipped the gap.

**Fix.** A start only adds. `trestle gateway forget-webhook` removes a position, unless a replica serves it. A gap is logged as a failure, with its numbers. A webhook that a replica does not list is logged, and raises `GatewayWebhookBehind`.

**Test.** It fails if a start drops the others. The original case now loses no event.

**Cost.** A retired webhook stops pruning until it is forgotten.
