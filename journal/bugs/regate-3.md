Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAClientDoesNotDepositATextThatWasPaidInstantly

# `deposit --ref` pays again what the gateway has paid instantly

**Found by** an independent test of the fixes. The operator paid an invoice by hand with the treasury's key, and its recipient had 1,000 in place of 500.

**Cause.** Only the gateway looked a deposit's text up on Brindle ([gate-1](gate-1.md)).

**Fix.** The Go client asks Brindle, in a request that it already made, whether the sender has sent linked batches, as a gateway does. If so, it looks the texts up there, and refuses one that was paid instantly.

**Cost.** One more round trip before a deposit with a text.

The test fails without the fix, and the case that first showed it now passes.

**The SDK** paid it again too. It now looks a deposit's text up on Brindle, at the cost of a round trip, and throws a `ConflictError`. For a client with no transport for Brindle, see [sdk-instant](sdk-instant.md).
Its test, which fails without that: `go test -C lab ./e2e -run 'TestTheSDKPaysOnceByAnyPairOfWays/instant'`.

**Since then.** A look could not see a payment that was in no block, and the two still raced. [An instant payment can no longer have a text](open-2.md), so the look now only finds what earlier releases paid. For a batch from before the upgrade, see [open-2b](open-2b.md).
