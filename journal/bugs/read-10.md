Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^(TestTheDebtOfARewoundDeliveryIsKeptUntilItIsPaid)$'

# After a repair, retention deleted debts that were still owed

**Found by** an independent test of the API and its readers.

**How it showed.** The Escrow paid all 21 dollars, and every later final statement still owed them.

**Cause.** A rewound delivery was pruned once its voided transfer was, without a look at its debt. The payment then matched no debt, and was counted as one of version 1.

**Fix.** A delivery that became a debt is kept until that is paid before the horizon. A bridge that took nothing over has no inherited debts, so its statements are right even on an index that was already pruned.
After a takeover, such an index has to be rebuilt.

**Test.** It fails without the fix. The original case, on the real programs, failed before the fix and passes with it.

**Cost.** A rewound delivery whose debt was struck is kept for good, since the debt can be restored.
