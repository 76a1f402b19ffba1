Status: open
Test: go test ./internal/services/gateway/treasury -run TestATextStaysCancelledWhenItsAccountBecomesATreasury

# A text that was cancelled for good shows as `unused` once its account sends a first linked batch on Brindle

**Found by** reading the fix of [slip-2b](slip-2b.md), and shown by this test. The first answer stays true: the test also shows that the gateway refuses to pay the text.

**Cause.** A treasury's text counts as cancelled only if both ledgers have cancelled it. That is needless if the cancellation came before the first link, but the contracts keep neither block.

**Left to try.** No fix has been built. A reader could search both ledgers' logs for those blocks, or the gateway could search Ashgrove's and cancel the texts on Brindle before its first link.
Either cost grows with the bridge's age, and the second would keep a gateway from starting on nodes that prune logs.

**Until then.** Cancel the text again.
