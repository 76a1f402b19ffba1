Status: fixed
Test: go test ./internal/services/gateway/treasury -run 'TestAFailedOrderThatADeepReorgLetsBePaidIsListed|FailedBeforeALossIsListed'

# A failed order that a deep reorg let be paid was in no list

**Found by** the same simulation as [doubt-1](doubt-1.md). A customer's order has failed or been cancelled, because a final block was past its deadline or used its reference in another way. A reorg that is deeper than a lane waits drops that block,
and somebody else who holds the signed order submits it before a repair. The customer's money moves as she signed, and the gateway went on saying that it was not paid. The same could happen to a payment of the treasury that had been in a batch, which is [gatewaysim-6](gatewaysim-6.md).

**Cause.** [The check of ends](../payments-in-doubt.md) compared those that name a transaction. A failure names none, and recorded no block.

**Fix.** The event of such an end records its ledger's newest final block. If that block is dropped, the order is in doubt, whatever the ledger shows, since it may be paid later. It keeps its status, and is not pruned.
It can be settled once its transfer has ended or it has expired.

**Options.** Listing every failure after the last checkpoint that stands needs no block. But a failure can rest on a later block than any checkpoint has, and an interrupted check would forget that it had to list them.
Asking the ledger whether it was paid misses an order that is submitted after the check.

**Test.** It was an expected failure before the fix. It now covers an order that is paid and one that expires.

## Ends with no block on record

An end that 47ddc915 stored, or that a recovery brought back from its note, has no block. No list had it after such a reorg.

- **An order is asked about.** Whenever the check reads such an end, it asks the ledger whether this very order was paid, or still can be. If not, the next checkpoint vouches for it like any other. That also finds a reorg from before the upgrade or the loss.
- **The treasury's payment has a bound.** Only a batch from before the recovery's cut, or before the upgrade's first checkpoint, can revive it. When a reorg drops that block, every such payment that the database then has is in doubt.
  The gateway has no reference for it, so the list says that it cannot tell, and has some that were never in a batch. A recovery now ends with a checkpoint, so that there is one to drop.
  If the reorg comes before a recovery, the recovery finds the payment by its tag.

A bound alone was the first idea for orders too. It misses a reorg that comes between the failure and the recovery, and it would list every order that had expired long before.

`TestAnOrderThatFailedBeforeALoss…` and `TestAPaymentThatFailedBeforeALoss…` fail without the fix. `TestOnlyAReorgPastTheUpgrade…` in `store` has the upgrade's bound.

**A reorg from before the upgrade** can have revived a failed payment of the treasury while 47ddc915 still ran. This was first called impossible to find, and a second reading showed that the old batch still has the payment's reference and tag.
So when the check reads that a batch gave back a payment which has since been given up, and no block is on record, it asks the ledger whether that reference was paid under that tag.

**What an upgrade cannot mend.** If that batch has been pruned, or is over 100,000 commits old, the check has nothing to ask by. The runbook says to look those payments up. An order whose reference was used before the nodes' oldest logs counts as unpaid.
A second reader found that an earlier form of this argument overlooked the stored batch, which led to the check above.
