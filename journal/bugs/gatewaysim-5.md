Status: fixed
Test: go test ./internal/services/gateway/store -run TestARecoveredEndHasNoEventWhileItIsShownAsQueued

# After a recovery, an order was `queued` for some seconds after its event had said `cancelled`

**Found by** [the gateway's simulation](../gateway-simulation.md), in one run of thousands. No money moved.

**Cause.** In the backup the order had just been withheld, and awaited the link that logs that. The recovery gave it its noted end, with an event at once. The row that awaited the link still hid the end from every answer.

**Fix.** The event waits for that link too.

**Test.** It fails without the fix, in both databases.
