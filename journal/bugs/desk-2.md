Status: fixed
Test: go test ./internal/services/gateway/dispatch ./internal/services/api -run 'TestATextThatWasPaidInstantlyIsNeither|TestAnInstantPaymentIsToldFromABurn'

# A text that was paid instantly was `unused` in every look-up, and `cancel` called it `cancelled`

**Found by** an independent test of the clients. Whoever believed that would pay again under a new reference.

**Cause.** Only paying looked at Brindle for a deposit's text ([regate-3](regate-3.md)).

**Fix.** The look-ups of the Go client, the SDK and the API do so too, and so do both clients' cancellations, once they have sent theirs.

**Test.** Both fail with the look at Brindle left out. The original case passes on the real programs.

**Cost.** A few requests to Brindle, or one to the API. A treasury's look-up cannot tell while Brindle's nodes are stale.
