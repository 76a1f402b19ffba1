Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# A retired bridge's API calls a burn owed whose debt its successor has struck

**How it shows.** It breaks K5, and is what the fix of [api-85](api-85.md) leaves. A repair of the successor, made by hand, strikes 10 of an inherited debt of 30. Until the rest is paid, the old index calls all of it `owed`.
A debt that is restored after it is [api-97](api-97.md).

**Cause.** Of a successor's logs the index reads only `DebtPaid` ([recovery-34](recovery-34.md)), so it learns of a strike only from a payment that falls short.

**Fix.** The index notes whether any successor has had a repair. If so, a look-up of an `owed` payout asks the nodes what the newest successor owes that creditor at the indexed block.
If that is less than the index has unpaid, the page is a 503. A sound repair strikes only the successor's own debts, and so leaves enough. What this leaves is [api-98](api-98.md).

Reading the successor's `DebtVoided` was tried first, but a successor that struck its own forgery then voided a true payout (`TestASuccessorThatStrikesItsOwnForgeryVoidsNoInheritedDebt`).

**Test.** That case, on both databases, which failed without the fix. Then a further handover, the payment, nodes that have lost the block, and a reorg. It replaces the index's expected failure, since the check is the API's.

**Cost.** The index's schema is version 10, and a retired Vault's state takes one more call for each successor. After any repair of a successor, such a look-up takes a call for each creditor, under `node_rate`.
After a wrong strike, all of that creditor's `owed` payouts are 503s, with the lists that hold them, until the rest is paid or the debt restored. If all of it was struck, that may be never.

**Tried against it.** By its author: a successor that strikes its own forgery, undoes a wrong strike or owes more withholds nothing, through a part payment and a handover (`TestASuccessorsSoundRepairWithholdsNoInheritedDebt`).
Events and webhooks did not make this check ([api-102](api-102.md)). Since the fix of api-98 the index reads the strike, and the payouts that it spares stay `owed`.

A second reading saw the test fail without the fix, on both databases. A flood of look-ups and lists stays within `node_rate`, and the rest get 429 (`TestLookUpsOfAnInheritedDebtStayWithinTheNodeRate`).
Beside a bad node and a late one, a look-up by ID was a 503 after a sound repair, which is [api-101](api-101.md). By reading, any repair of a successor makes those pages 503s while most of Ashgrove's nodes are down
or lack the indexed block, where they were answers marked `behind`. Each refresh of a stream that watches such a payout counts against `node_rate` too.

**Since the permanent contracts.** The Escrow names the range that it pays, strikes or restores, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
