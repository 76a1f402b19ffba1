Status: fixed
Test: go test ./internal/engine/sending -run TestAnExpiredNumberIsFoundAgainAfterTooDeepAReorgHasMovedIt

# After too deep a reorg, a busy sender's paid orders stayed `sent` until the gateway was restarted

**Found by** [the gateway's simulation](../gateway-simulation.md), in one run of thousands. The log said "the reference is paid: the node lacks the log" every few seconds.

**Cause.** The client remembered the final payments of numbers that had left their window, and how far it had searched for others, and never asked whether those blocks still stood.
By reading, a search could therefore also skip the blocks into which a reorg had moved a payment, and call that number unpaid.

**Fix.** That memory names the final block up to which it holds, and starts afresh if the ledger no longer has that block.

**Test.** It fails without the fix, with the payment's old block.

**Cost.** Up to two more headers for a look-up that meets an expired number.
