Status: fixed
Test: go test ./internal/services/gateway/statement -run TestALostOrderCountsThoughItsTransactionRanAfter

# A final statement left out lost orders that ran after the recovery's cut

**Found by** an independent run of losses under faults. A reorg had freed two nonces, so the lost gateway's transactions ran after the cut. Five orders were sent again and succeeded, and the statement had two.

**Cause.** An order that is found paid counts only in a gap of the books, and the gap ended at the cut, which shuts out only linked batches.

**Fix.** If the sponsor's own key sent the paying transaction, its block becomes a gap too, so the order counts and `missing` names the block. That holds for the retention after a recovery.

**What stays.** The gateway learns of such a block only when one of its orders is sent again.

**Test.** It fails without the fix. The original case now passes.

**Cost.** No more requests, since the transaction is read anyway.
