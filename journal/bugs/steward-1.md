Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAnOrphanIsNotTakenForAnEqualPaymentOfItsDelivery

# A payout that a repair let stand was paid again, if an equal one shared its delivery

**Found by** an independent test of the operator's tools. Two payouts of 70 were released in one transaction, and a deep reorg dropped the second. Their recipient got 210.

**Cause.** An orphan counted as settled once any like payment had ended in its delivery's transaction. The first payout, which the source had kept, used it up.

**Fix.** A payment whose number the repair did not take back is no orphan. Among several orphans, a payment takes the one with its number. Orders and recoveries share that code.

**Test.** It fails without the fix. The original case now passes.

**Cost.** None.
