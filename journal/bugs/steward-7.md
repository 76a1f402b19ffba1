Status: fixed
Test: go test ./internal/services/gateway/statement -run 'TestALostOrderCountsThoughItsTransactionRanAfter|TestAStatementSaysThatItIsIncomplete'

# A final statement left out lost orders that ran after the recovery's cut

**Found by** an independent run of losses under faults. A reorg had freed two nonces, so the lost gateway's transactions ran after the cut. Five orders were sent again and succeeded, and the statement had two.

**Cause.** An order that is found paid counts only in a gap of the books, and the gap ended at the cut, which shuts out only linked batches.

**First fix.** The paying block became a gap too. But the gateway learned of it only if one of its orders was sent again, and until then the statement claimed to be whole.

**Fix.** A found order counts if the sponsor's own key sent the paying transaction, in whatever block. Every statement from the loss until 50 hours after the recovery says that it is incomplete, since a lost order can be paid for 24 hours and minted for 26 more.

**Test.** The second fails without the fix.

**Cost.** The statements of up to three days carry that note, even if every request was sent again. A lost payout that the caps hold for longer is noted only up to then.
