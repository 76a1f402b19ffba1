Status: open
Test: go test ./internal/audit -count 1 -run '^TestABlockFullOfPaymentsToAForgedCreditorDoesNotPreventARepair$'

# A block full of payments to one creditor stops the audit on a node that limits its replies

**How it showed.** Within one block, forged payouts to one account were parked and paid, in turn, more often than a reply has logs. The audit gave no
verdict, so there was no plan. It takes three keys, a token that refuses a payout and allows `payDebt` in the same block, and, at a hosted node's
10,000 logs, as many deliveries in that block. `--full` alone also stops at such a block of true payouts, and at one that is full of
payments of a predecessor's debts.

**Cause.** The creditor is the only topic of `DebtPaid`, so one creditor's logs cannot be read in pages.

**Fix.** None yet. It needs the payment's number as a topic, which changes the event for every reader. Use a node of your own, with no such limit.

**Test.** It is expected to fail.

**Tried against it.** Reading by creditor ([recovery-19](bug-recovery-19.md)). The Vault's record leads to a payment's block, and not to one log in it.
