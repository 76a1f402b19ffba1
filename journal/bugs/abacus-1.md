Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestDepositsThatAreInNoBlockYetCountAgainstTheCaps

# A gateway locked deposits past the daily cap

**Found by** an independent test of the caps. Three batches of 300,000 went into one block under a cap of 500,000. The excess could only be refunded, and should have stayed queued as `caps_full`.

**Cause.** The treasury's batches that were in no block yet counted against its balance, and not against the caps. Customers' orders already counted against both.

**Fix.** They count as in flight.

**Test.** It fails without the fix. The original case now passes.

**Cost.** One pass in memory over those batches' orders for each plan.
