Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestABlockFullOfPaymentsToAForgedCreditorDoesNotPreventARepair$'

# A block full of payments to one creditor stopped the audit on a node that limits its replies

**How it showed.** Within one block, forged payouts to one account were parked and paid, in turn, more often than a reply has logs. The audit gave no
verdict, so there was no plan. `--full` alone also stopped at such a block of true payouts, and at one that was full of payments of a predecessor's debts.

**Cause.** The creditor was the only topic of `DebtPaid`, so one creditor's logs could not be read in pages.

**Fix.** The event has two more topics: the number of the payment to that creditor, and its `serial` among all of the Vault's payments, whose count
`debtPayments` gives. A block that the node refuses is read by serial (`Bridge.PaymentsIn`), whoever its creditors are, by the audit and the API's index. The client reads a creditor's payments by their numbers.

**Test.** It failed with "too large" before. It now also checks the replay, the creditor's history and the look-up of the last payment.
`TestABlockFullOfPaidDebtsIsIndexed` and `TestABlockFullOfOneCreditorsPaymentsDoesNotHideAStatus` failed in the same way before those readers paged.

**Cost.** A changed event. A payment costs about 6,000 more gas, and the Vault's first about 23,000. A refused block takes one request for every thousand
payments that the Vault has made since.

**Tried against it.** `TestABlockFullOfPaidDebtsDoesNotPreventARepair`, which has many creditors, passes without the search by creditor that it once needed.
A second reading found the same stall in the index of a retired Vault: [recovery-34](recovery-34.md).
