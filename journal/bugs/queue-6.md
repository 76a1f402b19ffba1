Status: not a bug
Test: go test ./internal/services/gateway/store -run Prun

# A webhook whose receiver is down stops pruning

**Found by** an independent review of docs/limits.md.

**Why it is no bug.** The manuals promise that no event is given up, and that nothing is pruned which a listed receiver has yet to get. None promises that data is erased by a given time.
The gateway still prunes what ended before the first unsent event. Whatever ended later has an unsent event of its own, so it must be kept. No payment waits for it, and `GatewayWebhookBehind` reports it.

A second reader confirmed that this is a limit.
