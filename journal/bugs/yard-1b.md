Status: fixed
Test: go test ./internal/services/gateway/treasury -run 'TestADroppedTransactionThatANodeKept|TestAnothersLikeBurn'

# Around a repair, a gateway's payment could be made twice, or be called paid wrongly

**Found by** an independent reading of the fix of [yard-1](yard-1.md). Both cases need a theft, or a reorg deeper than a lane. Neither was shown on the real programs.

| Case | Cause | Fix |
| --- | --- | --- |
| A node kept a dropped transaction whose payment was delivered, and included it after the repair | Its link had not run, so the ledger took it | In the pause of an incident, the open batches run without their payments. What any batch leaves out is queued again only once the ledgers agree, and a repair has not let it stand |
| A payout that was sealed and never sent ended as `void_paid` | Another's burn of that amount to that recipient was delivered and rewound, and a burn's entry names no sender | A batch keeps the number under which each payment was last seen. Only that number gives `void_paid`. Another gives `void_unknown`, unless it was delivered over two minutes before the sealing: then the payout is sent |

**What it left** is in [yard-1c](yard-1c.md).

**Test.** Both were expected failures before the fix. They now also cover a kept burn and an early delivery.

**Cost.** One empty transaction for each batch that an incident catches. A `void_unknown` payment needs a person. Failures and cancellations no longer wait for the repair.

**Since then.** The numbers and the comparison of clocks are gone. Every dropped payment that is like a delivery is [in doubt](../payments-in-doubt.md) until an operator settles it.
