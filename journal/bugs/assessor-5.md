Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAPlanHoldsItsRoomUntilItIsDropped

# The two queues' deposits could still pass the daily cap together while the float was refilled

**Found by** an independent test of the fix of [warden-6](warden-6.md), with instant payments and distant nodes.

**Cause.** A refill checks its deposits on the treasury's chain too, beside the queue's plan. That check took the plan's place in the shared room, and wiped its sums.

**Fix.** Only a check that is a plan takes part. A refill is judged again when its queue plans it.

**Test.** It fails without the fix. The original case now passes.

**Cost.** None.

An independent test of the clients found the same bug. Its script passed in one run after the fix.
