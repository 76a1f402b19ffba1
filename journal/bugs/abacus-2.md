Status: fixed
Test: go test ./internal/services/gateway/statement -run TestAPayoutThatIsReleasedInAnEarlierPeriodCountsOnce

# A payout was in neither of two statements that follow each other

**Found by** an independent test of statements. After a reorg or a catch-up of Ashgrove, a release was stamped before its burn, and the periods met in between.

**Cause.** The first period left it out as not yet sent, and the second as ended before.

**Fix.** It counts, as sent and delivered, in the period of its burn, as in the API's statements. What the treasury received counts by its own block, so the balances still tie.

**Test.** It fails without the fix. The original case now passes.

**Cost.** None.
