Status: open
Test: go test ./internal/engine/sending -run 'TestAPaymentOfADroppedBatchIsNotPaidAgainAtTheStandardSpeed|TestADroppedBatchIsFoundAfterItsFirstTextHasPaidSomebodyElse|TestAChainFindsTheFillOfAnotherKeysDroppedRow'

# A filled deposit that a reorg drops can pay its recipient twice, at the filler's cost

A filler pays a fast deposit, and a reorg drops that deposit. If its retry makes another lot, the mint goes to the recipient, and the filler is never repaid. The sender pays once.

The gateway and payrolls [send the same lot again, or ask first](../fills-of-dropped-deposits.md). The clients refuse the same orders [at another speed or fee](refill-speed.md),
and a fast deposit or a row [in another batch](dash-9.md). They do not find the fill if:

- a payment of a batch is retried in another shape at the standard speed. The search would add a request for logs to every deposit.
- the retry is in another batch, and the fill is older than the search, or a contract made it, so that its calldata is not the call's.
- the batch's first text has since been paid in another way. The search takes that for the batch, so `references` then says `unused` of the others, without `may_be_filled`.
- another key's payroll was filled, and a copy of it goes through a gateway, which asks only about its own lots.
- the fill is in no block that their nodes show yet.
- the SDK has no node of the destination, and the reference is a number or was in another batch ([refill-speed-2](refill-speed-2.md)).

A sender who calls the Vault directly is not asked at all.

**Why it is not fixed.** The contracts of 0.4.0 record and log a fill only under a hash of its whole lot, so nothing finds it from one payment at a bounded cost.

**Until then,** send a dropped deposit again exactly as it was. A filler's `max_at_risk` bounds its loss.
