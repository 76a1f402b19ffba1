Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestABlockFullOfPaidDebtsDoesNotPreventARepair$'

# One block full of paid debts made a repair impossible

**How it showed.** Anyone may pay any debt. With more of them paid in one block than a reply holds, while a forged debt stood, the audit failed
with "the response is too large", and so would `repair` and `resume`. `--full` read the same logs on any bridge. A second reading found it.

**Cause.** The audit read every `DebtPaid` of those blocks with one query.

**Fix.** A block that is refused is read by creditor. The plan asks for the creditors of forged payouts. The replay asks for everyone who had
a payout parked before.

**Test.** It failed with that error before the change.

**Cost.** For each such block, `--full` reads the Vault's earlier deliveries once more.

**Tried against it.** Payments in parts cannot fill a block, since a part leaves the caps no room. One creditor's payments can, in
[recovery-23](recovery-23.md).
A further reading read that change and ran its test, and found nothing.
