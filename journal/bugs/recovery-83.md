Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestAMissingPaymentDoesNotMakeAWrongVoidLookRight$'

# A node that left out a payment made a wrong void look right

**How it showed.** A forged debt of 10 was paid, and a call made by hand voided 10 of a later, true debt to the same creditor. Through a node that left out the `DebtPaid`, the audit said "Sound".
If 20 was voided, it gave a verdict too.

**Cause.** Payments were checked against the state only while a forged debt still stood, or back to the start of a debt that was voided too far. The second check stopped short of a payment that had cleared an earlier debt.
Since [recovery-76](recovery-76.md) it was also left out once the balance was zero, which lost a case that it had caught: a part is paid, and too little is restored.

**Fix.** For each creditor whose forged debt a repair has voided, the audit follows the links between its payments from the state back to the forgery. If one was made while that debt stood, and was not counted, there is no verdict.

**Test.** Those three cases, with the payment hidden from all queries, and only from those by block. Each failed without the fix.

**Cost.** After such a void, one call for the count of payments. If that is not zero, a call for each creditor that an incident names, and a request for each payment to such a creditor since the forgery.
That does not grow with age, but the creditor can add to it, by having more of its payouts parked and paid.

**Tried against it.** A second reading played random histories of one creditor with equal amounts, forgeries, part payments, repeats, calls made by hand, plans and moves. Each parked payout and payment was hidden, alone and with
those after it, from all queries or from some. That found [recovery-85](recovery-85.md), [-86](recovery-86.md) and [-89](recovery-89.md), and reading found [-87](recovery-87.md).
After those fixes, no report or plan changed in 2,400 histories, in which many steps share a block. Nobody ended short, unless a wrong void came before a move, which was not judged.
Before the last fix, 400 histories of `TestPlansPayExactlyAfterCallsByHandForgeriesAndReorgs` with equal amounts under reorgs, and each such log hidden in turn, found nothing.

A third reading played 1,000 histories of two or three creditors and up to three moves, with wrong voids before and after them. On honest nodes every deployment's file gave a verdict. After each plan no creditor was short,
but for what a retired Vault had wrongly voided. None had too much, unless a forgery or repeat for it had been paid or inherited. Each parked payout and payment was hidden, alone and with one other. That changed no report, and changed nine before the fixes of recovery-85 to -89.
Halving the amount or the remainder in a payment's log changed 72 reports, and 73 before those fixes. One of the 72 was new. That takes more than half of the nodes, which the audit also believes about the state.
