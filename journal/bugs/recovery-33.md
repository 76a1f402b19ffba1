Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestDebtsAreCorrectedAcrossMoves$'

# No plan restored a debt to a creditor of the predecessor

**How it showed.** In a second reading of [recovery-21](recovery-21.md). A call made by hand had a successor void 5 of an inherited debt of 10. No plan gave it back,
so the audit said UNSOUND for good. It said so too when what had been voided was an inherited forgery.

**Cause.** The successor's history does not show which inherited debts were true.

**Fix.** When a voided sum of such a creditor is unexplained, the audit reconciles the predecessor too, and its predecessors in turn. What was forged there counts as rightly
voided. The plan restores the rest.

**Test.** Three cases failed before. The fourth has a true debt equal to the forgery, and failed with the first version of this fix, whose plan asked for backing to pay it again.

**Cost.** Such an audit also matches every incident of the predecessor.

**Tried against it.** The tests of internal/tools/audit and internal/tools/repair. A second reading added histories with two predecessors and with payments, and found [recovery-35](recovery-35.md).

**Since then.** A move now keeps the Escrow and its lines of debts, so no debt is inherited and no predecessor is reconciled. The code above is gone, and the test named at the top checks the outcome ([debts by position](../debts-by-position.md)).
