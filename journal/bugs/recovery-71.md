Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^Test(RepeatingOnePayoutMakesNoOtherVoidedDebtGood|PlansPayExactlyAfterAnyCallsMadeByHand)$'

# A call that repeats one payout and voids another had a burn paid twice

**How it showed.** In a random history, after the fix of [recovery-70](recovery-70.md). A call made by hand had a wrongly voided payout delivered again, and voided a second true debt of the same creditor.
That debt was restored by hand and paid. The next plan had its payout delivered again, so the recipient got 30 for burns of 20.

**Cause.** A plan had two ways to make good a wrongly voided sum: to deliver payouts again that added up to it, or to restore it. The ledger does not record which payouts a sum stood for, so each later
audit guessed which way earlier calls had taken. Recovery-60 to -63, -66 and -70 were wrong guesses too.

**Fix.** A plan only restores, and the search for payouts is gone, with the rules of those bugs. Each creditor has one balance, which is followed in the order of the ledger. A void lowers it. A forged debt, a
restoration and a repeated payout raise it, and what has been paid out beyond the true debt is written off. The plan voids or restores the balance. Nothing is guessed, so no plan has to refuse.
The Vault restores no more than was voided, so it now refuses a restoration by hand that repeats a plan's.

**Test.** That case, and random histories whose oracle knows only the transfers and the token's balances. Calls made by hand move cursors and marks and void and restore debts, among plans, interrupted plans and
part payments, for one to three creditors. Nobody may end short, or with more than it had been overpaid while such a call stood. Without the fix 46 of 200 failed.

**Cost.** The creditor must collect a restored debt, where a payout that was delivered again was paid unasked. If a voided refund is all that is left of a deposit after a too-deep reorg, its debt is restored, where the deposit
used to be delivered again. A payout that was repeated and paid costs the audit a call, and a search of the creditor's logs if it has a debt. Tests that expected the other way were changed ([changed-checks](../changed-checks.md)).

**Tried against it.** By its author: 1,200 of those histories, and 700 with forgeries, reorgs past repairs and debts changed by hand, in which the creditor must not end short and each plan must leave
both audits sound. About 400 and 330 were played again after the last change. No history checks an upper limit on the money after a forgery or a reorg together with calls by hand, and none has a move.
They found [recovery-72](recovery-72.md). Three versions kept the second way for voided refunds alone. Each left a few of those histories unsound after a plan, so it was dropped.

A second reading found [recovery-75](recovery-75.md). It then played 1,400 histories of calls made by hand with forgeries, reorgs past repairs, part payments and a token that limits transfers, 500 of them with refunds
(`TestPlansPayExactlyAfterCallsByHandForgeriesAndReorgs`), and 150 with two moves and inherited debts. In half of them nothing is paid before the last plan, and each creditor ended exactly. In the others none ended short, but the
upper limit is loose. Amounts are unique under reorgs. In 60 histories each of voids, plans and payments, the client and the index ended with every burn `released`.
By reading, a true burn stays `voided`, with the outcome `unknown`, if its voided sum is made good by a forged debt, a repeat or a part payment, and not by a restoration.
