Status: open
Test: go test ./internal/services/gateway/treasury -run 'TestADroppedTransactionThatANodeKept|TestAnothersLikeBurn'

# Around a repair, a gateway's payment can still be made twice, or be called paid wrongly

**Found by** an independent reading of the fix of [yard-1](yard-1.md). Both cases need a theft, or a reorg deeper than a lane. Neither has been shown on the real programs.

| Case | Cause | Fix left to try |
| --- | --- | --- |
| A node keeps a dropped transaction whose payment was delivered, and includes it after the repair | Its link has not run, so the ledger takes it | Run that link without payments during the pause, and keep them from the queue until the repair |
| A payout that was sealed and never sent ends as `void_paid` | Another's burn of that amount to that recipient was delivered and rewound, and a burn's entry names no sender | Pass over deliveries from before the batch was sealed, and say `void_unknown` where the gateway never saw its own in a block |

**Until then.** After a repair, compare the gateway's `voided` payments with the audit.
