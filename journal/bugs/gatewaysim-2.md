Status: fixed
Test: go test ./internal/services/gateway/store -run TestAnOrderThatIsJudgedAgainAfterALossEndsAsItDid

# After a recovery, an order that had failed was cancelled

**Found by** [the gateway's simulation](../gateway-simulation.md), in one run of thousands. No money moved. The reverse could happen too.

**Cause.** A recovery gives their noted ends only to queued payments. The backup had this order in a batch, so it went back to the queue later, and was judged afresh. By then the company had asked to cancel it.

**Fix.** The one place where a payment fails or is cancelled looks for its note, and keeps to that.

**Test.** It fails without the fix, in both databases.

**Cost.** Two queries for each commit that ends a payment unpaid, in a database that has had a recovery.
