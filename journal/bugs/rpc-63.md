Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestTheOldBridgesTransfersAreFoundAfterATakeover$'

# A successor's API denied its payment of an inherited debt

**How it showed.** In a second reading of [rpc-61](rpc-61.md), whose fix did not cause it, with no fault. A successor pays payouts that the retired Vault parked. By the payment's hash, the retired bridge's API lists them.
The successor's API gave a 404: the transaction "sent nothing across the bridge and delivered no transfer". Its client says that it cannot tell, and where to ask.

**Cause.** A replica indexes only the payouts of its own deployment, and denied any successful transaction for which it found none.

**Fix.** If its Vault took over any debt, the index adds up the Vault's own events for each debt that a transaction paid in full. If they fall short of the payment, the rest was inherited.
The API then answers 503, and says where to ask. It does so too if the transaction has transfers of the successor's own, since their list would leave out the inherited payouts.

**Test.** That payment through both replicas, on both databases: alone, with a payout of the successor's own, and after a repair. All six cases fail without the fix. An unrelated transaction is still denied.
`TestASuccessorsOwnPaymentIsNotTakenForAnInheritedOne` shows that the index does not withhold the next payment to the same creditor.

**Cost.** That 503 lasts for good, so the successor's own transfers in such a transaction must be asked for by ID, account or reference. On a bridge that took over debts, a look-up by hash takes one more query of the index,
and one for each debt that it ended. By reading, it is also a 503 if the successor struck all of an inherited debt and then paid that creditor its own, or, once it is retired too, if a later Vault paid more than this one parked.

**Tried against it.** In a second reading, all six cases failed with the fix taken out. These also gave the 503, with a limit of one and for the transaction's events too:
a third Vault that pays the first one's debt, a debt struck in part, one struck and partly restored, and a payment that a reorg replaced with a larger one.
So did the successor's own payment after it had struck all that it inherited, which is the cost above. Nothing new was found.
A part payment ends no payout, and is still denied. The first Vault's API lists only its own payouts of a payment that also ended the successor's.

**Since the permanent contracts.** Only a takeover inherits debts, and their payment lists the payouts in version 1's tables ([the index on those contracts](../index-by-ranges.md)).
